# A very distant shell loop of `get` and `commit --expect` never wins

Status: open

## Who found it

The independent record.

## How it showed

Over a round trip of 200 ms, beside a near writer, 0 of 9 tries committed.

## Cause

A commit asks for a turn only if its process has just lost a race, and each command is a new process.

## Fix

The state directory already keeps each shard's latest closure. A command asks for a turn if that is of its object, and at most 20 round trips and 200 ms old.
That fixes every loop whose round fits in a turn. A longer turn would hold the other writers up for over 5 s, with no sign that the loop goes on.

## Test

`scenario.TestADistantLoopOfCommandsGetsItsTurn`, in which 4 of 9 tries now commit. `scenario.TestALoopOfCommandsThatOutlastsATurnCommits` is expected to fail.

## Cost

Other writers wait for that turn. If connecting twice, reading and committing take over 5 s, the loop still loses: use the gateway there.
