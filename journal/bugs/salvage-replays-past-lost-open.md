# After a salvage, a write that was told `closed` had committed

Status: fixed

## Who found it

Independent testing of the core.

## How it showed

The last disk of a shard had bad bits in an `Open`'s record and in its opener. The log had a write that this `Open` had turned back, and a newer version. After the salvage the stale write was version 2, and the confirmed one was `closed`.

## Cause

A salvage ends the log before the first request that reads a head which it had to remake. It took that for the request's own object, but since feature level 4 a commit also reads its openers.

## Fix

The ledger says which heads a request reads (`ledger.HeadsRead`), beside the code that reads them.

## Test

`scenario.TestASalvageReplaysNoCommitWithoutItsOpeners`.

## Cost

A salvage with a hole and a damaged block of openers may end its log earlier. It says so.
