# A parent that was restored under an old map lost later commits

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A cluster was lost just after a split, with every newer map. The salvage gave the parent its whole range, with the split's end in its log. After the restore, every copy of that shard left out the child's half, so backups lacked confirmed commits, and repairs closed them. If the split was already in the parent's store, the whole salvage failed instead.

## Cause

A salvage took the shards and their ranges only from a map. A restore never checked that a part has its range, as `accept-loss` does.

## Fix

A salvage learns of splits from each parent's store and log, adds them to its map, and starts again (`rescue/unmapped_splits.go`). So it takes the child's stores too. A restore refuses a part that has given up some of its range.

Testing of this fix found that `backup combine` then went by the backup's map, whose version was higher, and dropped both halves. It now adds the salvage's splits to that map.

A cluster that release 0.4 has restored from such a salvage is not mended by this.

## Test

`scenario.TestASalvageFollowsASplitThatNoMapIsLeftOf` and `TestACombinedBackupKeepsASplitThatOnlyItsSalvageHasLearnedOf`.

## Cost

Such a salvage by release 0.4 can no longer be restored. Its versions can still be extracted.
