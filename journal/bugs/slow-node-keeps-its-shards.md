# A node that loses packets can be late to give up its shards

Status: open

## Who found it

The project's own measurements ([slow machines](../slow-machines.md)), and its scenario with other seeds.

## How it showed

A node whose writes took 300 ms kept its shards beside peers whose writes took 50.

`scenario.TestCallersSoonStopSeeingASlowNode/10%_loss` failed with 7 of 120 seeds. Three seconds after the loss began, a commit still took up to 2.3 s, or another election followed.

## Cause

Beside busy peers the margin grows on purpose, so that a node does not overload its successor. But it grew without a bound, and peers whose writes took 50 ms allowed 365.

We guessed that the loss was noticed too late. In three traced runs the node judged itself slow after 1.0 to 1.8 s. The rest went on the handover, whose messages cross the same lossy links, and on calls that were already waiting there.

## Fix

The margin now ends at four times the peers' delay, and 15 ms more. The nodes that gave way in turn, for which it was widened, were two to three times as slow as their peers. Nothing changes beside peers that take up to 20 ms.

None was tried for the late handover, which still showed with 3 of 60 seeds. Followers could campaign as soon as their leader reports that it is slow, which needs no further message from it. That changes elections, and needs more testing than we could give it.

## Test

`health.TestSlowNodeGivesWayToBusyPeers` shows the fix. `scenario.TestANodeThatLosesPacketsAlwaysHandsOverWithinThreeSeconds` searches the seeds, and is expected to fail.

## Cost

None was measured.

Known issue: A node that loses packets can delay commits for a few seconds before it has handed its shards over. No answer is wrong. Stop such a node to move its shards at once.
