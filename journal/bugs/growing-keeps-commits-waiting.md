# A split kept commits waiting for up to 200 ms, with no fault

Status: fixed

## Who found it

The project's own measurements of 0.6.

## How it showed

While three nodes grew to nine at 20,000 commits/s, the worst seconds had a p99 of 114 and 155 ms. The brief promises 50.

## Cause

In the last step of a split, the new shard waited for a round that was under way, for its parent's flush, for a read of all heads, and for a tick. Three splits ended together.
Deleting a moved replica's segments also held up every sync on that disk.

## Fix

[Growing under load](../growing-under-load.md) has each change, with its measurements. Single calls still take 60 to 70 ms.

## Test

`scenario/growth_test.go`, `store.TestALaterRoundOfASplitReadsOnlyTheChangedHeads` and `control.TestSplitsTakeAThirdOfTheHashesAtATimeUnlessOneIsStuck`.

## Cost

Splitting all shards takes up to three times as long. Space comes back more slowly, unless the disk needs it.
