# A salvage stopped at damage in a log, and called itself intact

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

The anchors were lost, and each node's log had one flipped bit, in a different entry. The salvage lacked 12 of 30 confirmed objects, and flagged nothing.

## Cause

It took the intact start of one log. It neither fetched the other replicas' entries, nor looked at how far the damaged log had reached.

## Fix

The salvage splices the entries that any replica has left (`internal/server/replica/remains.go`). If an entry is damaged everywhere, it ends before that one, and a `NOT READ` line names the rest.

Stores had the same fault: with other records damaged in each, no copy could be read. The salvage now borrows the damaged rows from another copy (`internal/operator/rescue/merge.go`), and keeps the result only if it verifies.
It does not merge heads. If those are damaged in every store, and no log reaches back to the start, the shard is named as not read.

## Test

`scenario.TestASalvagePiecesDamagedLogsTogether`, `scenario.TestASalvageNamesWhatFollowsAnEntryThatIsDamagedEverywhere` and `scenario.TestASalvageMergesStoresWhoseRecordsAreDamaged`.

## Cost

The command holds one shard's spliced entries in memory. That was not measured.
