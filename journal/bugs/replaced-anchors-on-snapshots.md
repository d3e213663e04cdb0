# Replaced anchors that run on from snapshots can mislead a restored node

Status: open

Known issue: A node that is restored to before its anchors were replaced can join on an old record, if the old anchors still run and more of them than the budget were put back from block snapshots. Stop a replaced anchor for good, and destroy its folder and its snapshots.

## Who found it

The simulator, in one seed of 2,760. We have not shown it on real processes.

## How it showed

A node with an old disk knew only the old addresses. The anchors there had forgotten that they had been replaced, and it joined on a record that lacked later promises.

## What is safe

That seed had wiped the old anchors. Anchors with no record, and those on copies of their files, have since come to count against the budget, so the node now waits in both cases.
An old anchor on its own disk knows of every replacement before its own, and sends the node on. `anchor.TestReplacedAnchorsThatAreWipedOrCopiedMisleadNoNode` now checks the first two.

## Why the rest can't be fixed

The node and the anchors that it knows of hold just what they held at some earlier time, and show no sign of a copy. That is the state after a power cut at that time, from which the node must join.
It has no address of anything that knows better, unless a peer happens to be reachable, and it can't wait for its peers: after a power cut they would all wait for each other's word.
This is [the argument for block snapshots](block-snapshots-of-every-anchor.md), with the old set in place of the current one. Telling an old anchor that it has been replaced does not survive the snapshot.

An anchor that is resumed from a snapshot of its memory, or that runs twice, is outside the fault model for the same reason.

## Test

`anchor.TestReplacedAnchorsOnSnapshotsMisleadNoNode` is expected to fail.
