# Replaced anchors that run on from snapshots can mislead a restored node

Status: fixed

## Who found it

The simulator, in one seed of 2,760. We have not shown it on real processes.

## How it showed

A node with an old disk knew only the old addresses. The anchors there had forgotten that they had been replaced, and it joined on a record that lacked later promises.

## What is safe

That seed had wiped the old anchors. Anchors with no record, and those on copies of their files, have since come to count against the budget, so the node now waits in both cases.
An old anchor on its own disk knows of every replacement before its own, and sends the node on. `anchor.TestReplacedAnchorsThatAreWipedOrCopiedMisleadNoNode` now checks the first two.

## What has been fixed

The node joined at once, even beside a peer that knew of the replacement. It then learned of the new anchors from that peer, and wrote its old record over theirs.
In a scenario, its vote elected a peer that lacked a confirmed commit.

A node that would join on more restarted anchors than the budget now first compares maps with every node that shares a group with it (`mustAskPeers` in `internal/server/anchor/move.go`).
One that knows of a replacement sends it to the new anchors, where it finds that its disk is stale.
That costs one more connection to each peer after a power cut, and up to four election time-outs if a peer is silent. A node whose record shows no earlier start does not ask, since a new cluster's nodes would all wait.

## Why the rest can't be fixed

Take two runs that are the same up to the snapshots. In the first, the node and its anchors then lose their power. In the second, the anchors are replaced, the node promises more, and it and the old anchors are put back.
In both, the same machines start at the same time, and those that know better stay silent: in the first run there are none, and the silent ones are dead.
The node has the same disk and clock and gets the same messages in both, so it does the same. In the first run it must join, since a shard has to serve with a minority dead. So it joins in the second.
A longer wait only moves the time for which the others must stay silent. Telling an old anchor that it has been replaced does not survive the snapshot.

An anchor that is resumed from a snapshot of its memory, or that runs twice, is outside the fault model for the same reason.

## Test

`scenario.TestAPeerKeepsARestoredNodeFromJoiningReplacedAnchors` failed before. `anchor.TestReplacedAnchorsOnSnapshotsMisleadNoNode`, which has no peer, was expected to fail.

## How it was closed

The argument above assumes that a cluster must return from a power cut by itself. At feature level 2 it need not: [only anchors that remember may vouch](../anchors-fill-themselves.md).
An old anchor on a snapshot is cold, and the old ones that run on know which of them were outranked. The test now asserts that the node waits. Until an upgrade is finished, the old rule and this bug stay.
