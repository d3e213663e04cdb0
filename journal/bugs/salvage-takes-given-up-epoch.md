# A salvage went by one node's old map, and took an epoch that had been given up

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A shard's loss was accepted while two of its nodes were off, and the new epoch confirmed five commits. Later the anchors were lost, all nodes were started, and a salvage went through one of those two.
It saved the old shard, and did not name the new one. After the restore the five commits were gone, and an ID that had been too old had a receipt. One flipped bit in the last disk's saved map did the same.

## Cause

Without the control group, the admin took the map of the node that it had asked. Nodes compare maps only every few seconds, and a node whose saved map is damaged goes by its folder's first one.
The backup took its retentions and revocations from that map too. The plan of `accept-loss` was not affected, since it needs the control group to confirm the map.

## Fix

A node that has not joined its anchors reports its map's version. The admin takes the newest map of any node that answers, and never goes back behind it. If it can't get that map, it waits, and fails at its time-out.
A node of an earlier release does not report the version, so it is asked for its map once. A node saves its map twice, in `0-map` and `0-map-spare`, and on a full disk it tries again until there is room.
If a disk's log has a shard that no map names, because both copies and the control group are gone or the disk was too full to save them, the salvage names it as `NOT READ`.

## Test

`scenario.TestASalvageGoesByTheNewestMapOfAnyNode`, `TestADiskWithoutTheControlGroupIsSalvagedDespiteADamagedMap`, `TestAMapThatDidNotFitIsSavedOnceThereIsRoom` and `TestASalvageNamesAShardThatNoMapIsLeftOf`.

## Cost

One more synced file for each new map, and one more status where the admin's node is behind. Neither was measured.
