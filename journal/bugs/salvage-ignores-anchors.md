# A salvage ignored what the anchors knew of lost disks

Status: fixed

## Who found it

A review of the journal.

## How it showed

With one disk left, a salvage left out the last confirmed commit, since the disk that had acknowledged it too was lost. A disk that had been put back gave no sign of what it lacked. And a write that was never anchored could count for an entry that the group had since replaced.

## Cause

A salvage weighed only the disks, though the anchors hold each replica's last promise.

## Fix

It reads the anchors that answer, and each stale replica's own anchored promise (`rescue/anchored.go`). A promise counts as a log that was synced, so it stands in for a lost disk, and shows how far the shard had reached.
If a replica has restarted and gone on in a later term, its earlier write counts only if that later log is known to hold the entry.

If the acknowledging disk and its anchors are both out of reach, nothing proves the commit. The entry is left out, and named under `NOT READ`.

## Test

`scenario.TestASalvageKeepsACommitThatOnlyTheAnchorsShowToBeAcknowledged`, `TestASalvageOfADiskThatWasPutBackNamesWhatTheAnchorsKnowOf`, and `replica.TestASalvageDoesNotCountAWriteThatTheAnchorsShowToBeInDoubt`.

## Cost

A salvage waits once for silent anchors, for about four election time-outs. Only `admin.toml` may ask them.
