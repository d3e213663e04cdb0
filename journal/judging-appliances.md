# A rollout judges appliances, and not its own commits

## The problem

Independent testing found 19 bugs in rollouts, and most had one wrong idea: that what an ID has committed says what the appliances run. The models had one ID, and an object for each appliance, so they could not see it.
A new model, `rollouts.PlayPipeline`, has many IDs, overlapping runs, shared objects, hotfixes and reverts. It failed on release 0.6 in three of four seeds, within a second each. On the first fix it found one more case: an object that another rollout had put back, while its appliance still ran the change.

## Unchanged objects

| Option | Why not |
|---|---|
| Commit again to every head that an unfinished rollout made | The canaries that it had cut off would then count as off before their wave. It also runs every hook again. |
| Count every appliance of every unchanged object | Those that have long been off would stop each run of a pipeline. |
| Take such heads for this rollout's own commits | If only appliances that are off are left on them, their wave never passes, in any later run. |
| Count only failures | A change that cuts canaries off leaves no failure. |
| **Count by who made the head** | Chosen. The plan records the unfinished rollout that made each, and that rollout's records say who was off. |

A cancelled rollout never finishes, so its record that an appliance was off must outlast the nodes' memory. That is more lenient than within one ID: an appliance that returns, is cut off and is then forgotten by a crashed node stays excused under a new ID.

## A change that is taken back

Letting only heads vouch ends the case that was found. It misses a run that has passed its wave, and goes on to objects which the later rollout skipped. So any object that a later rollout has put back stops the run, whatever the limits are.

## Terms

The first run records them. A later run with `--waves` still brings its own limits, since that is the only way on after a stop. The time-out is different: it has a default, so a run can't be seen to have asked for a shorter one. The longer one counts.

## Old agents

| Option | Why not |
|---|---|
| A level in the report alone | An agent has no report before its first version, and those of 0.6 state none. |
| A level in the marker | Release 0.6 compares a marker's contents exactly. |
| A flag on the rollout, for admins | A pipeline would need an admin's profile until every agent is upgraded. |
| **The level of its connection, else of its report, else a label** | Chosen. Every release sends its level in its hello. Only admins set labels, and the admin log records them. |

## Contacts across a restart

A file alone is unsafe, since a restored disk would bring back a record that lacks a later process's contacts. The anchors know the last incarnation, so the file names its writer's.
The time that the node was down comes from its clock, so the latest sighting among the nodes may be misjudged. A wave therefore goes by a stamp that sums every node's latest sighting and every node's record.

## Not measured

None of this was timed at a million appliances. The added work is in each bug's entry.
