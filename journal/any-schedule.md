# Scripts must pass with any schedule

## The problem

Every scripted scenario ran with one seed. But any change to the product shifts the random numbers, so scripts broke after changes that had nothing to do with them,
and it was tempting to blame the script. The random simulator had the opposite gap: each change ran about 40 seeds, and its faults showed in one seed of 1,000 or 5,000.

## The choice

The scenarios take `-seed`. We weighed running each with several seeds in CI, which would multiply their time, above all under the race detector.
So CI keeps one, and whoever writes a script runs it with many. We ran them all with several, and traced each failure to its cause before touching a script.

## What that found in the product

| Seen in | The fault | The fix |
|---|---|---|
| A script, with 25 of 40 seeds | A health report from a peer counted as its answer. A node that got nothing back on the connections that it dialed then told its clients to stay. | A report counts only once the peer has greeted on this node's own connection. |
| The same script, with 1 of 40 | A new leader of the control group took an admin's rotation for a scheduled one, so the admin waited 30 s. | See [rotation.md](rotation.md). |
| 3 of 3,200 random seeds | A writer that was turned away kept its turn. | See [turns.md](turns.md). |
| 1 of 1,600 random seeds | A start puts back a damaged store that nothing has replaced yet. It then ignored the damage for 200 election time-outs, which is meant for damage that no peer could mend. The node led, and failed every read that met it. | Only a repair that has failed starts that wait. |
| 1 of 4,800 random seeds | A change of members never ended. See below. | |

## The change of members that Raft dropped

Raft allows one change at a time. If it has not heard that the last is applied, it puts an empty entry in the place of the next, and returns no error.
It hears of a whole run of entries at once. Since an entry that reads the disk is finished by another task, a tick can fall in the middle of a run.
The leader then proposed its next change, and waited for it for the rest of its term.

| Option | |
|---|---|
| Switch off Raft's check | It is the second guard on a safety rule. |
| Propose only when Raft has heard of all that is applied | A leader that keeps reading a cold store might never get there. |
| Propose again after a time-out | It hides the cause, and needs a number. |
| **Wait until Raft has heard of the last change, or of the term's first entry** | Chosen. It is Raft's own condition. |

Four tries at a script failed to hit the window, since a simulated read lets no other task run until its own task next waits. So the test drives Raft by hand.
