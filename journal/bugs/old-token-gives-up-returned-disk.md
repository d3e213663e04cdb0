# A token gave up a disk that had returned since its plan

Status: fixed

## Who found it

Independent testing of salvages and losses.

## How it showed

The only node with a disk was down while the admin read the plan, and returned before the confirmation. The command exited 0, and gave up 160 commits that a salvage would have kept.

## Cause

The token named only the shard and the source's last index. The command made a fresh plan, and showed it only if the token differed.

## Fix

The token has a digest of the source, and one of what the plan shows: how far each node's copies reach, what was promised, what the salvage could not read, and a child that is lost too (`rescue/token.go`).
The plan now lists former replicas as well. A plan that is made again because the map has changed is refused if it gives up more.

Two cases would have made every token stale. The log of a halted or unreleased shard grows with each look, though it decides nothing, and no other disk has more, so its token says only that it refuses. And once the loss is in the map, nothing more is given up, so the first half of the token is enough for a repeat.

The first version knew only the promises of nodes that answer. Its token outlived a spell of service between two outages, and went stale when a wiped node merely started. The plan now asks the anchors.

A restore's token had the same flaw: it was only the source's time, which a salvage shares with its combination. It now has a digest of the parts, and a rehearsal's confirms no real restore.

## Test

`scenario.TestATokenDoesNotGiveUpADiskThatHasReturnedSinceItsPlan`, `TestATokenDoesNotGiveUpWhatWasCommittedSinceItsPlan`, `TestATokenStaysGoodWhileWipedNodesStart` and `TestTheTokenOfAHaltedShardStaysGoodWhileItsLogGrows`, and `recoverycmd.TestARestoresTokenConfirmsOnlyItsOwnSource`.

## Cost

If a node with a copy of the shard starts or stops between the plan and its confirmation, the admin has to confirm the new plan.
