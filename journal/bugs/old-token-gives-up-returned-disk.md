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

Two cases would have made every token stale. The log of a halted or unreleased shard grows with each look, though it decides nothing, so there only counts whether a copy is beyond the source. And once the loss is in the map, nothing more is given up, so the first half of the token is enough for a repeat.

A restore's token had the same flaw: it was only the source's time, which a salvage shares with its combination. It now has a digest of the parts, and a rehearsal's confirms no real restore.

## Test

`scenario.TestATokenDoesNotGiveUpADiskThatHasReturnedSinceItsPlan` and `TestTheTokenOfAHaltedShardStaysGoodWhileItsLogGrows`, and `recoverycmd.TestARestoresTokenConfirmsOnlyItsOwnSource`.

## Cost

If one of the shard's nodes starts or stops between the plan and its confirmation, the admin has to confirm the new plan.
