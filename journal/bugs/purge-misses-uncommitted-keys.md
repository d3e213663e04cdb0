# A purge misses old keys that are logged late, and never commit

Status: fixed

## Who found it

A review of the purge.

## How it showed

Only in a scenario. After the purge, a shard's leader is cut off, and gets keys under the old root key, as a paused leader of the control group may still send them.
It logs them, and its successor replaces that entry. `keys root status` says that every node is purged, and that segment still has the keys. They are those of any backup from before the change.

## Cause

A node ended its barrier when it applied an entry with a key under another root key. It looked at no entry that it only logged.

## Fix

The log shows the purge each request that decides no ID, before it writes it. One with a key under another root key ends the barrier, and that end is durable before the write, since no start sees an entry that has been replaced.
A repair that adopts a log writes it in the same way. Setting a barrier takes turns with such writes, so none can fall between the choice of the segment and its record.

We rejected having the leader refuse old keys. It can have admitted them before the new ones were applied, and the control group's own entries would need a second rule.

## Test

`scenario.TestLateKeysThatNeverCommitArePurgedToo`

## Cost

None for a commit. The pass that finds the ceiling on IDs already told those requests apart.
