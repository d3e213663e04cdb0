# A restore during a replacement of the CA shuts out each enrolled appliance that has an old profile

Status: open

## Who found it

Independent testing, on real processes.

## How it showed

A cluster was restored between `keys ca rotate` and `keys ca retire`. An enrolled appliance that it had served until then was refused. It comes back by itself once an admin runs `renew` on a copy of its profile.

## Cause

The restored nodes have only certificates of the new CA, which an old profile can't verify. The online issuer gives an enrolled key the new CA only on the admin's word.

## Why it is open

No fix has been built. The old CA's key is gone, so the nodes can't get certificates of it. Letting every listed key return would let a stolen profile outlast its CA. A fix needs certificates from the online issuer that end at the retirement, on open connections and in tickets too, and that `keys ca status` does not count as arrivals.

## Test

`e2e.TestARestoreWhileTheCAIsReplacedKeepsAnEnrolledAppliance` is expected to fail. It checks the remedy too.
