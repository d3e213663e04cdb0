# A failover with a fleet

**A lost node's clients waited for the pace of handshakes, while cores stood idle. Without that wait, the slowest call takes about 1 s at 70,000 commits a second. At 90,000 the goal of 1.5 s is missed.**

## Method

`NODES=N PARTS=4 benchmarks/failover.sh FAULT RATE --duration 9s --fleet --keep`, on three VMs with 32 AMD EPYC cores and a real disk. The servers had 12 cores.
The fleet had 60,000 clients, or 30,000 with three nodes, whose limit on open files allows no more. No answer was wrong.
The traces and the switches are in `1bfd49c6`, `f38d04a4` and `437d43cf`. We did not measure these machines' peaks. Others held 100,000 a second with five nodes, and nearly 130,000.

## Where the time went

Eight kills of one node in five, at 70,000 a second, had slowest calls of 0.82, 0.88, 0.91, 1.15, 1.20, 1.22, 1.30 and 1.61 s. An earlier run had 2.0.
About 6,500 clients dialed in the first second. Up to 3,600 waited in the nodes' queues, for nearly all of the slowest call's time. Meanwhile the nodes used 8 to 9 of their 12 cores.

1. [The pace](admitting-handshakes.md) falls while commits are late, or an event loop is behind. A failover causes both, whatever the handshakes do. So the four survivors admitted as few as 600 a second in all, just when they were asked for most.
2. With the pace off, each of two survivors still stopped at 2,350 a second, with four cores idle. A new handshake yielded its thread while it held the limiter's entrance, so each waited for the one before to pass through Go's run queue.

## What each change gains

Each cell is the slowest call of one run, in seconds. A star means that the host stole over 10 core-seconds.

| Five nodes, 70,000 a second | Killed | Paused |
|---|--:|--:|
| Before | 0.82 to 1.61 | 3.08* |
| For 5 s after a peer falls silent, late commits don't slow the pace | 1.34 | 1.21 |
| Nor does a loop that is behind (kept) | 0.79 | 1.00 |

With three nodes that rule changed nothing: a pause cost 1.46 and 1.43 s. Twelve nodes have no queue at all: a pause cost 0.93 s either way at 60,000 a second, and at 70,000 a cut cost 0.96 s, and a kill 0.49.

| 90,000 a second | 3 nodes, paused | 3, cut off | 5, paused | 5, cut off | 5, killed |
|---|--:|--:|--:|--:|--:|
| Before | | | 3.48 | | |
| With that rule | 3.32* | 2.37 | 2.25 | 3.31 | 1.92 |
| And the entrance is left before the yield (kept) | 1.55 | 2.16 | 2.39 | 2.97 | |

The second change took two survivors from 4,600 handshakes a second to 7,600, and their longest dial from 1.2 s to 0.55. Four survivors went from 6,400 to 7,500.

## The cost

Clients that are still connected wait longer meanwhile: at 70,000 a second, the median commit took 45 ms for a second or two, where it took 20 to 30.
At 90,000, the cluster afterwards made only about 80,000 a second, and calls took up to 1 s or more until the run ended. The one run without the rule was back under 50 ms 2 s after the node's return.
We think that is because fewer clients had left the paused node by then, so that its event loop shared the work again, and we did not trace it. Each of five nodes on one machine has one loop, and three cores stood idle.

## What is left

| Part, after a pause or a cut | At 70,000 a second |
|---|--:|
| A client waits for a reply, and then for a pong. The election takes no longer. | 0.5 s |
| The queue of handshakes. Beside the commits, 12 cores make about 7,500 a second, and 8,000 to 11,000 a second come at first. | 0.1 to 0.2 s |
| The backlog of commits | 0.1 s |

So the floor is about 0.75 s. A spare connection for each client would remove only the second part, and double the nodes' connections. Session tickets can't help, since each node keeps its own keys.
