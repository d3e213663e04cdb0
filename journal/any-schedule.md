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
| 1 of 16,800 random seeds | Mended contents waited in memory for the next checkpoint, which an idle shard never makes. A crash undid the mending, and then both peers lost their disks. | Each round of mending ends with a flush. |
| 2 of 8,800 random seeds | A change of members never ended, and a node panicked. | See below. |

## Raft heard late of what was applied

Raft hands over committed entries in runs, and was told only once a whole run was applied. That was harmless while the member did nothing else meanwhile.
Since an entry that reads the disk is finished by another task, ticks, messages and checkpoints can fall in the middle of a run.

- Raft allows one change of members at a time. If it has not heard that the last is applied, it puts an empty entry in the place of the next, and returns no error. The leader then waited for that change for the rest of its term.
- Before it campaigns, Raft reads the entries that it takes to be unapplied. A checkpoint had let the log drop them, so it panicked.

| Option | |
|---|---|
| Switch off Raft's check on changes | It is the second guard on a safety rule. |
| Propose a change only once Raft has heard of the last | Our first fix. The panic then showed that it treated a symptom. |
| That, and keep the log from what Raft has heard of | Each further use of Raft's index would need a guard of its own. |
| **Tell Raft of the applied part of a run** | Chosen. Its index then equals the member's whenever it runs. It takes any prefix in its response. |

Four tries at a script failed to hit the window, since a simulated read lets no other task run until its own task next waits. So the test drives Raft by hand.

## What still depends on the seed

| Test | How often | Why |
|---|---|---|
| `TestALossIsAccepted` | 1 of about 530 seeds of the two tests on losses | Damage to a client's state directory takes a signing certificate, and leaves the head that it signed. The client then has no evidence to send. After an accepted loss it reports a rollback, which can't be acknowledged. |
| `TestSeeds` | 1 of about 20,000 | The only source for a repair has rotten contents, since the other disks were restored. The shard goes on without them, as it should. The simulated operator returns good disks only to a shard that refuses, so a reader of those versions never ends. |
| `TestOverloadedLeaderKeepsAFollowerThatIsALittleSlower` | 2 of 120 | In the one that we traced, a sync of the follower took 350 ms just as the overload began, when the leader had 270 ms of credit. [Since fixed](bugs/overload-drops-healthy-follower.md). |

The first is a fault of the product, though a loud one. Forgetting such a head would hide real rollbacks. Letting the shard state a loss without evidence would let any client obtain such a statement.
The likely fix is a way to acknowledge a head whose proof is damaged, once a signed statement shows a later epoch.
