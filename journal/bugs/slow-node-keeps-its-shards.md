# A slow node can keep its shards, or be late to give them up

Status: open

Known issue: A node that is several times slower than its peers keeps its shards if those are busy too, and one that loses packets can delay commits for a few seconds before it has handed them over. No answer is wrong. Stop such a node to move its shards at once.

## Who found it

The project's own measurements ([slow machines](../slow-machines.md)), and its scenario with other seeds.

## How it showed

`scenario.TestCallersSoonStopSeeingASlowNode/10%_loss` failed with 7 of 120 seeds. Three seconds after the loss began, a commit still took up to 2.3 s, or another election followed.

## Cause

We guessed that the loss was noticed too late. In three traced runs the node judged itself slow after 1.0 to 1.8 s. The rest went on the handover, whose messages cross the same lossy links, and on calls that were already waiting there.

Beside busy peers the margin grows on purpose, so that a node does not overload its successor. Peers whose writes take 50 ms allow it 365 ms.

## Fix

None was tried. Followers could campaign as soon as their leader reports that it is slow, which needs no further message from it. That changes elections, and needs more testing than we could give it.

## Test

`health.TestSlowNodeGivesWayToBusyPeers` is expected to fail. It shows the margin only.
The late handover has no test that shows it with every seed. A search through 100 seeds with 25% loss took up to 38 s, and once found nothing.

## Cost

None.
