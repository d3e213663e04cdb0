# The cluster's time is a median, taken on the nodes

## The problem

An ID carries a date. One from the future gets no verdict, since the floor after a loss must pass every ID that has one.
Clients took that date from whichever node greeted them, and a leader judged it by its own clock.
With one node a day ahead for 25 s, the library minted 822 IDs that nothing could commit or resolve for a day, and `status --strict` was green.
A leader that was behind did the opposite, and refused good IDs.

## Why the checks missed it

The simulator made clocks jump by up to ten years, and found this. We took it for a limit of the design, and moved every node's clock
up to the furthest one after the storm, so that the stranded IDs came due. The check on progress then had nothing to find.

Now half of the runs have one node whose clock is wrong from the start and stays wrong. The other clocks stay right, every call must end,
and the status must name that node. The other half still makes several clocks wrong, and moves them up.

## Where the median is taken

| Option | Outcome |
|---|---|
| In the client, from several nodes | Three handshakes for an appliance that needs one. Released clients, and the TypeScript one, stay wrong, and so does admission. |
| The control group's leader sends its time | One clock again. |
| A clock in each shard's log | Sound for admission, but a node that only forwards has no such time to greet with, and an idle shard's stands still. |
| Give future IDs a verdict | The floor after a loss could then not pass them all. |
| **Each node surveys a few others** | Chosen. No message changes its shape, and no entry is applied differently. |

A survey opens a connection, reads the time in its Hello, and closes it. Released nodes already send that, so it works during an upgrade.
A field in the map's gossip would have saved the handshake, but a released node would not fill it in.
A survey asks at most four nodes about every 7 s, whatever the cluster's size.
Nodes tell each other their own clocks, and never the median, or an error could circle for ever.

Within 30 s of the median, a node [corrects its clock](bugs/slow-clock-overwrites-hotfix.md) only by as much as most clocks are certainly ahead or behind. So right clocks date things exactly as before, and the error of a reading,
up to a round trip, never shows. The floor after a loss already allows a minute for that.
Reading the time takes 247 ns on an AMD EPYC VM, and a commit does so once, out of about 56 µs.

## When there are only two clocks

With one of three nodes down, the other two can't tell which of them is wrong. So anchors now put their time in their Hello too.
We first meant to count them always. But nothing ever required an anchor's clock to be right, and three careless anchors would outvote two good nodes.
They count only when fewer than two other nodes have been heard, and the two nodes that there are don't agree.

A node that has heard too few clocks tells no time. Its Hello has 0, it answers a ping with "unavailable", and it admits nothing.
Released clients handle both, and they read a time from the keys in any reply, so the pong brings it later.
Just after a start the greeting waits for the first survey, which is one round trip if the peers are up.
If most anchors answer and tell no time, they are of the first release, and the node goes by what it has.

## Every other use of a node's clock

| Use | Now |
|---|---|
| Receipts' times, the key schedule | The cluster's time |
| A retention's clock, which never passes the leader's | The cluster's time. A leader a day behind used to stop collection. |
| The floor after an accepted loss | The latest of the nodes' medians. One clock ten years ahead used to put the floor there. |
| A restored cluster's date | Still the latest clock, since a date that is too early is unsafe. But one that is ahead of the median is left out. |
| Whether a certificate has expired | The cluster's time. An anchor goes by its own, and a wrong one costs that anchor only. |
| The first incarnation that a node claims | Its own. Any value is safe. |

## What we got wrong

We first let a node survey at its usual pace unless its own clock jumped. The simulator then set two wrong clocks right at once.
The third node had been right all along, saw no jump, and went on following their old readings, which refused a good ID.
A node that is outvoted now surveys every two election time-outs.

## `id` without a cluster

`id` used to fall back on the machine's clock after a second. We weighed three ways to tell whether that clock can be trusted.

| Option | Outcome |
|---|---|
| It lies within the profile's certificate | Catches 1970, and misses a day ahead. |
| The kernel says that it is synchronized | Linux only, and false on the VM where we tried it, whose clock was right. |
| **Don't use it when there is a profile** | Chosen. An ID is of no use until the cluster answers anyway. |

With no profile there is no cluster to ask, and scripts do use `id` that way. It then refuses only a year before 2026 or after 2056.
A clock that is wrong by less goes unnoticed there.
