# A node that gives up some of its replicas frees little space

Status: open

## Who found it

Independent testing of the planner on small disks.

## How it showed

Three nodes became six. The old ones gave up half of their replicas, and went from 356 MiB to 346 MiB. Release 0.4 does the same.

## Cause

Under load, contents stay in segments that all of a node's shards share. A segment goes only when no store points into it, and only a retention's sweep copies contents out.

## Fix

A prototype passed the test below. A file beside the log named the shards that had left each segment. Once those were a quarter, the other stores copied their contents out in steps of collection, oldest segment first, and each dropped its pin in the batch with its last pointers.
It was left out, since it moves stored contents and had not been tested with crashes, damage or a full disk. Removing the full node frees all of its space.

## Test

`scenario.TestANodeThatGivesUpAReplicaGetsItsSpaceBack` is expected to fail.

## Cost

None yet.
