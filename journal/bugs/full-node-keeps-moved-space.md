# A full node never got back the space of replicas that had moved away

Status: fixed

## Who found it

Independent testing.

## How it showed

After nodes were added, a disk of 500 MiB kept 440, where its share was 300. Its other replicas waited for room for good.

## Cause

Only a member of its group did upkeep. A replica whose copy waited for room never left the segments that the moves had made sparse, and so held the space that it waited for.

## Fix

A copy that waits gives its store the same steps of upkeep as a member does, on the same schedule (`replica/upkeep.go`). A replica whose disk was rolled back or damaged still holds all segments until it has rejoined, since they may have the last copy of something.

## Test

`scenario.TestAReplicaWhoseCopyWaitsForRoomLeavesTheSegmentsThatAMoveHasMadeSparse`

## Cost

None.
