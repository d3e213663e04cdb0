# Heads that are damaged on every replica can't always be rebuilt

Status: open

Known issue: If every replica of a shard has damage among its newest heads at once, and sessions were opened on those very objects between the replicas' last checkpoints, the shard refuses service. Nothing is deleted, and one replica with intact heads is enough to avoid it.

## Who found it

The work on [damaged heads](heads-damaged-on-every-replica.md).

## How it showed

Three stores are at different entries, each has another damaged head, and a session was opened on each of those objects between any two of the entries. Every rebuild fails, and nothing is deleted.

## Cause

Opening a session moves a fence and leaves no record. Whether it did depends on the state of the shard at that entry, which only applying the log can tell.

## What was tried

We bring a head forward by its records, which covers every change but that one. Guessing the fence could let a writer commit that was proved to be fenced out, so the shard refuses instead.

## Test

`scenario.TestHeadsWhoseSessionsHaveChangedBetweenTheStoresAreRebuilt` is expected to fail.

## Cost

None.
