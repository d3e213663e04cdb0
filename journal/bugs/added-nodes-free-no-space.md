# A node that gives up some of its replicas frees little space

Status: open

## Who found it

Independent testing of the planner on small disks.

## How it showed

Three nodes became six. The old ones gave up half of their replicas, and went from 356 MiB to 346 MiB. Release 0.4 does the same.

## Cause

Under load, contents stay in segments that all of a node's shards share. A segment goes only when no store points into it, and only a retention's sweep copies contents out.

## Fix

Not built. The remaining stores could copy their contents out of such segments, as a sweep does. The log would have to record which segments have dead parts, also across a restart. Removing the full node frees all of it.

## Test

`scenario.TestANodeThatGivesUpAReplicaGetsItsSpaceBack` is expected to fail.

## Cost

None yet.
