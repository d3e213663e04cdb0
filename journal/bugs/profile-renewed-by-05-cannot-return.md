# A profile that 0.5 renewed during a replacement of the CA never fetched the new CA

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

After `keys ca retire --force`, an appliance was refused with the advice to renew a copy of its profile. That `renew` exited 0, and changed nothing for it.

## Cause

`renew` told the cluster only of the certificates that it had just moved from the former CA. Release 0.5 had moved this one, and told it nothing.

## Fix

`renew` tells the cluster of every client's key that it certifies, once the CA has been replaced.

## Test

`e2e.TestRenewingACopyThatHasTheNewCALetsItsApplianceReturn`

## Cost

After a replacement of the CA, a key's first `renew` adds 16 bytes to the access log, and starts the online issuer if there is none.
