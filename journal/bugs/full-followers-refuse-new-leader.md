# With two nearly full disks, a new leader left its shard with no service

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

The shard had no leader, with every replica joined, until someone freed space.

## Cause

A full follower takes entries only from a leader that says it refuses commits. A leader said so only once its first entry was committed.

## Fix

A leader counts its followers' room from the moment that Raft elects it.

## Test

`scenario.TestFullFollowersTakeANewLeadersFirstEntry`.

## Cost

None.
