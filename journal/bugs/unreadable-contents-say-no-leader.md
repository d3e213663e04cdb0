# A read of contents that no replica had never ended, and was told that the shard had no leader

Status: fixed

## Who found it

The project's own journal had admitted it. The simulator showed it too.

## How it showed

The read timed out with "shard 1 has no leader", while the shard served everything else.

## Cause

A read that met damage was parked until the contents were mended, and a parked call has only that one message.

## Fix

Once every peer has joined and has answered in vain, the read fails with the new status `DAMAGED`, which the library reports as `ErrDamaged`. While a peer can't say, the read is told that, and is tried again.
A page of contents ends before a damaged version. A watch of the newest version waits for the next one.

## Test

`scenario.TestContentsThatNoReplicaHasGetADefiniteError`.

## Cost

The protocol has a new status. Older clients report it by its number. A peer of an older release never says that it has searched, so the error is not definite until all have been upgraded.
