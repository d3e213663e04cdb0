# A hundred tries in five minutes

**A client that is cut off spends nearly all of its tries in the first two minutes, 1.43 s apart. Callers whose outage ends in the next three wait for up to about 8 s. One whose own link is down waits a quarter of a second, however long that lasted.**

## The problem

A client that was cut off dialed about once a second, often two or three addresses at a time, for as long as a call waited. A revoked one shook hands for every call.
Two goals pull against each other. Five minutes of outage may cost at most 100 tries. And after the two-minute cut of `partition-storm`, callers in doubt should have their verdicts within 1.5 s.
Nothing tells a client that the network has healed, so the wait after a heal is the gap between its tries.

## Options

These figures are arithmetic, and were not measured.

| Schedule | Wait after a cut of 10 s | Of 2 minutes | Of 4 minutes |
|---|--:|--:|--:|
| Even | 3 s | 3 s | 3 s |
| A bucket of 55, refilled every 6.7 s | 1.1 s | 6.7 s | 6.7 s |
| A twentieth of the time so far | 0.5 s | 6 s | 12 s |
| **1.43 s for 91 tries, and the rest spread evenly** | 1.5 s | 1.5 s | 22 s |

Only the last meets both goals. It is fitted to them, and the price is the last column: with one node in three gone as well, that wait may double. If outages of two to five minutes matter more, take the bucket.
`TestProbesAndDialsShareOneAllowance` checks the count and the gaps. After five minutes the gap is 3 s, which is the even rate.

## What else it took

- **One dial a round.** A round used to dial the lost node first, and another after it, so that clients returned to their own nodes. That would have halved the rounds. Now a dial that finds the outage over waits 50 ms before its handshake, while the lost node is dialed, or while a probe is sent. A client with a ticket then usually needs no handshake.
- **A second schedule for restarts.** With 1.43 s alone, `TestRequestsThatWaitedThroughAnOutageAreNotClosed` failed: its shard keeps the old key for 2 s after a restart, and one try went to a node out of reach. A refused connection shows that the network is whole, so such an outage gets the third schedule.
- **A greeting is no answer.** We first ended the outage at a node's greeting. But a node greets a revoked client too, which made 200 connections in five minutes. Now it takes a reply other than a denial.

## Outages of other lengths

We looked for a schedule that is good for any length, and found that there is none.

**The bound.** Only a packet can show that a silent cut has healed, so a caller waits for as long as the gap that the heal falls in. With 100 tries in 300 s, some gap is 3 s.
If gaps never shrink, and the one at two minutes is 1.5 s, then 80 tries are gone by then, and some later gap is at least 9 s. The two goals leave no room for more than that.

| Idea | Why not, or what it gives |
|---|---|
| The cluster calls the clients that are in doubt | It doesn't know them. Half of a storm's requests never arrived, and no client acknowledges a reply. A NAT that has lost its connections has lost the way back too. And to notice the heal it would have to make the same tries itself. |
| Any successful exchange ends the outage | It already does, by either transport. But a client that is cut off has none, and appliances share nothing. |
| Gaps that grow as the root of the time, which give the least mean wait if each doubling of an outage's length is as likely | 1.2 s after 10 s, 4 s after two minutes, and 6.4 s after five. It would miss the storm's goal by more than 0.5 did. |
| Every try is a dial that stays open for 15 s | TCP's own repeats would leave no gap over a second, at 92 dials. But those are 460 packets. It would meet the goal only by its wording. |
| **The last nine tries are dials** | TCP repeats a SYN after 1, 3, 7 and 15 s, so the longest wait in minutes 2 to 5 falls from 20 s to 8. That adds about 35 small packets, and saves eight of 1,200 bytes. |
| **A try that never leaves the machine is free** | An appliance whose own cable, radio or modem is down has no route, and the system says so at once. It then looks four times a second, for an outage of any length. |

With these changes, a tenth of `partition-storm` ran three times on a busy machine: 1,200 of 6,000 in doubt, at 2,000/s, with a cut of 24 s. Verdicts came 1.45, 1.46 and 1.47 s after the heal at p99, and the others' worst second had 39, 34 and 38 ms.
So where the load has room, the gap between tries is all that is left. It has not been run again at full size.

We took a client's link down in a network namespace, while a `get` waited. Each figure is one run, on a busy machine.

| The link was down for | 3 s | 20 s | 150 s | 200 s |
|---|--:|--:|--:|--:|
| The answer after it came up, before | 1.4 s | 0.2 s | 13.0 s | 8.8 s |
| Now | 0.12 s | 0.19 s | 0.21 s | 0.17 s |

The 8 s of the row before are worked out from Linux's timers. `TestADialSpansTheLongGapsOfAnOutage` checks only that a dial is under way.

A dial's error may come from a router, so it is given back only right after a probe whose socket could not be opened. A client without a ticket therefore gains nothing from the last row.
