# A restore during a replacement of the CA shuts out each enrolled appliance that has no new profile

Status: open

## Who found it

Independent testing, on release 0.6.

## How it showed

A cluster was restored between `keys ca rotate` and an enrolled appliance's new profile. The appliance's calls failed with "wrong certificate", although the old cluster had served it.

## Cause

The restored nodes have only certificates of the new CA, and the old CA's key has been replaced, so none can be made under that.

## Fix

None yet. The admin runs `renew` on a copy of the profile, after which the appliance fetches the new CA by itself.

Letting every listed key return, as [a joined one does](restore-during-ca-replacement.md), would give a stolen profile a certificate of the new CA, which `keys ca retire` no longer ends. A fix needs clients that take the new CA by its endorsement and keep their old certificates, and nodes that serve those until the retirement.

## Test

`e2e.TestARestoreDuringAReplacementOfTheCAKeepsTheEnrolledAppliances` is expected to fail.

## Cost

None.
