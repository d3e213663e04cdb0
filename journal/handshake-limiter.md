# A crowd that reconnects

## The problem

12,000 clients in doubt should have their verdicts 1.5 s after a partition heals, while everyone else keeps p99 under 50 ms. They took 2.9 s after a long cut, and 7.1 s after a cut of 15 s, where the first release took 3.7.
A planned stop of a node with a fleet cost its clients most of a second. No check noticed, since the figures of a fault run never decide whether it passes, and a simulated handshake costs nothing.

All figures below are from twelve cores of a VM whose other cores were busy, with three nodes. The servers had five cores and the load seven, unless a row says otherwise. A fifth of the clients are cut off, and each client calls every 3 s.

## The floor

A client dials every 0.8 to 1.1 s in an outage, so the last one notices the heal after about 1.1 s. Handshakes overlap with that, so the floor is the larger of that time and the processor time.

| | Cost of one | For 12,000 | Spare cores | Floor |
|---|--:|--:|--:|--:|
| Nodes, on a quiet machine | 0.43 ms, and about 0.1 around it | 6.4 s | 5 of 12 | 1.3 s |
| Nodes, as measured here | 0.75 ms | | | |
| The load, as measured here, with the commit | 1.5 ms | 18 s | About 10 of 20 | 1.8 s |

So the goal leaves no room for waste, and on one machine the load is as much a limit as the nodes. Real appliances each bring a processor.

## Where the rest went

We timed each client's dial, connection and flights after the heal, and profiled all cores.

| Cause | Evidence | Change |
|---|---|---|
| Clients were still moving to their leaders | Moves took as much of the load's time as 5,000 clients in doubt, and about half of the nodes' handshakes. This was the regression. | [Invitations stop](moving-to-the-leader.md#moves-that-came-at-the-wrong-time) while a crowd comes. |
| A process with thousands of clients noticed its connections late, and dialed again | 1.15 to 1.8 connections for each client. All its handshakes advanced together, so the median was nearly the p99. | The limiter holds dials too: 1.03. |
| The limiter slept while the run queue was long | Up to 5 ms a step, for a handshake's first second | It has slots alone, and goes to the back of the run queue. |
| The early byte | See below | Removed |
| After a cut of 15 s, every first dial repeats its SYN just at the heal | 1 + 2 + 4 + 8 s | None. It makes that length the harder test. |

Two guesses were wrong. The kernel's search for ports was not the cause here: `connect` was 5 to 15% of a load process. And our first trace took one mutex, on which thousands of goroutines queued. That alone doubled the time.

## The limiter stays

Each figure is one storm of 4,000 among 20,000 clients, in runs that changed the rule between storms. A node had three threads. The machine's noise is about 0.2 s and 20 ms.

| Slots | Before each step | Early byte | Verdicts' p99, s | Others' p99, ms |
|--:|---|---|--:|--:|
| 1 | Sleep while the run queue is long, as before | Yes | 2.3 | 56 |
| 2 | The same | Yes | 1.9, 2.0 | 42, 100 |
| 2 | The same | No | 1.6 | 38 |
| 2 | Nothing | Yes | 1.7 | 119 |
| 2 | `Gosched`, then `sched_yield` | Yes | 1.9 | 63 |
| 2 | `Gosched` | Yes | 1.5 | 81 |
| 2 | `Gosched`, and handshakes lengthen the node's rounds | Yes | 1.5, 1.9, 1.5 | 45, 110, 78 |
| 2 | The same | No | 1.6, 1.3 | 62, 62 |
| **2** | **`Gosched`** | **No** | 1.4, 1.4, 1.7, 1.7 | 35, 50, 58, 80 |
| 1 | `Gosched` | No | 1.4, 1.3, 1.6, 1.3 | 51, 49, 60, 42 |

A goroutine that is handed a slot runs next, on the same time slice, so without `Gosched` one handshake after another keeps the thread. Even with a limit, leaving it out gave the others 119 and 171 ms, and 400 to 460 on four cores.
So we did not try no limit at all. Counting handshakes in the pace gained nothing once the pace followed the time of writes.
One slot did as well as two here. We kept two thirds of the threads, since at full size each node has half as many clients again, which one slot would not clear in time.

## The early byte goes

A node with a queue sent the first byte of its answer at once, so that the client would not dial another. It cost each handshake a write and a wake-up, and about 0.2 s in the storms above.
With 15,000 clients on four cores, where it should matter most, p99 was 5.4, 4.5 and 5.6 s with it, and 5.3 and 5.8 without. It also made a client wait 4 to 8 s for a node that hung just after sending it.

We missed one case at first. A client's very first dial got only 400 ms, so 9,000 of a fleet of 30,000 that started at once dialed twice. A dial that has reached a machine now gets 850 ms, and none did.
Clients of the first release still dial again after 400 ms.

## The result

| Clients, with those in doubt | Before: verdicts' p99; others' | After |
|---|---|---|
| 20,000 and 4,000 | Not run on five cores; on four, 2.0 s; 56 ms | 1.1 s; 71 ms |
| 25,000 and 5,000, which is the full size for each core | 3.1 s; 190 ms | 2.2 and 1.8 s; 54 and 47 ms, and 61 in the worst second |

**So the goal is not shown to be met.** In the last row the load's seven cores were full, and the servers used 3 to 3.5 of their five. The others' tail is at about 50 ms, and we have not traced it.
A collection falls into most storms, since a handshake leaves 55 KB of garbage.

## A node that fails, or stops

With 20,000 clients on three nodes, the slowest verdict, in ms:

| | Before | After |
|---|--:|--:|
| Killed | 390 | 429 |
| Paused; as it resumes | 1,430; 2,034 | 1,196; 1,594 |
| A planned restart, p99 | 753 to 1,229 | 24 and 34, and under 50 in every second |

A reply now caps a client's estimate of its round trip. A queued dial had inflated that, and every time-out with it.

No limiter can save a planned stop: a third of all calls would need a handshake, at once. So the node first sends its clients away at a pace, with the notice that a slow node uses, and serves each until it has another connection.
That took 9 s for a third of the fleet, and 14 s for half. It gives up after 15 s, or if most of those it has told stay. Our first version stalled a shard for 600 ms, because the new leader handed it back to the node that was stopping.

## The client's policy, and one silence detector

The policy of dials is now events in and actions out (`link/search.go`), with direct tests. `link/dial.go` carries the actions out.
A client has one silence detector, for calls and watches alike. We left those of peers, anchors and transfers apart, without measuring anything.
They share only a timestamp: a client pings and keeps its connection, an anchor's link doubles its time-out, and a transfer counts progress.
