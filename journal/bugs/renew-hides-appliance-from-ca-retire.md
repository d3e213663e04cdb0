# A profile that never left the admin hid a joined appliance from keys ca retire

Status: fixed

## Who found it

Independent testing of the access rules.

## How it showed

After `renew profiles`, `keys ca retire` exited 0, and stranded an appliance that had been off. So it did after `enroll --joined`, or if the appliance had lost the reply to its renewal.

## Cause

The command took a certificate that had been made for one that had arrived.

## Fix

From feature level 3 on, the log records arrivals. A joined key is in transit until its holder has shown the new certificate, which it does by a second renewal once that is saved. A profile from the admin counts once it has connected.

## Test

`e2e.TestTheOldCAIsNotRetiredWhileAJoinedApplianceThatIsOffNeedsIt`, which had expected the enrolment alone to count, `issuer.TestAKeyIsInTransitToANewCAUntilItShowsTheNewCertificate` and `deploy.TestAnApplianceThatHasNotShownItsNewCertificateIsAwaited`.

## Cost

A replacement of the CA takes two renewals and two records for each joined appliance, and one record for each enrolled one.
