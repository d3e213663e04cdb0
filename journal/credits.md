# Credits for new work

**A node whose queue stands lets each client begin one call for each credit. Most credits ride on replies, and one formula gives them out on both transports.** [node.md](../docs/internals/node.md#credits) has the rules.

## The problem

[The gate](shedding-late-calls.md) was on or off. It called clients back at a fixed pace, and each call back freed all of a client's writes. It did not hold reads or callers without a deadline, and it never saw the wait in a paused connection's socket.
So [a fleet](bugs/overload-loses-useful-work.md) lost up to half of its commits, [a few busy clients](bugs/busy-client-overload-serves-nobody.md) nearly all, and [reads](bugs/read-overload-stops-commits.md) stopped commits.

## The options

| Option | Why not, or why |
|---|---|
| One packet for each credit, as in Breakwater | A prototype did that, and kept 84 to 100% of the peak of commits, but only 50 to 83% of the reads. The packet is a tenth of a commit's cost. |
| An appointment in each reply | It needs no packet, and none can be lost. But the loop hears of its mistakes a whole rotation later, and clients would go on waiting after an overload had ended. We did not build it. |
| A window of calls under way | The node would need each client's round trip, and the client would have to count its operations while nothing is rationed. We did not build it. |
| **Replies pay for the next calls, and a list serves the rest in turn** | The calls that end set the pace of those that begin, whatever the distance. A client without calls under way costs a packet for about four writes, or eight reads. |

## What each step gained

These are counts from the simulator. A node takes 0.1 ms to read a packet, and 0.4 ms to send one. Every call has 1 s. Each row adds to the last, and is one run.

| | A fleet offers 6,000 writes: served, unknown | A busy client offers 4,800 | Of 90 commits beside 6,000 reads |
|---|---|---|---|
| 0.6's gate | 2,216, 1,130 | 1,118, 3,449 | 27, 7 |
| Credits, with a queue behind the loop measured against the quickest call of the last window without a crowd | 2,431, 1,224 | 1,585, 1,668 | 30, 10 |
| That time falls at once and rises slowly, and a crowd is counted by weight | 2,907, 1,382 | 2,258, 0 | 44, 2 |
| A smaller window while turns are long | 3,647, 150 | 2,258, 0 | 72, 10 |
| Small probes from one bucket, a target that suits the callers, and held calls that begin two for each reply | 3,313, 44 | 2,207, 0 | 78, 5 |
| **Short turns in place of the smaller window** | 2,794, 0 | 2,207, 0 | 84, 0 |

| Other shapes, with 800 clients | Offered | Served | Unknown |
|---|--:|--:|--:|
| 10 s | 25,000 | 8,882 | 0 |
| 4 s, with each datagram up to 100 ms late | 10,000 | 4,598 | 11 |
| 4 s, with 2% lost | 10,000 | 4,226 | 37 |
| 4 s at 9,000 a second | 36,000 | 5,036 | 1,647 |
| The same over TLS | 36,000 | 6,164 | 4,099 |

So [a sudden onset](bugs/overload-onset-leaves-writes-in-doubt.md) still leaves writes in doubt. Nodes that serve only 200 packets a second over TLS also left up to 2.6% unknown after it, over eight seeds. At 500 a second, ten seeds left under 0.1%.

## Real processes

The servers had one core of a busy machine, and callers had 1 s. Each figure is one run, of builds from before the last fixes. The peaks were noisy, so trust the counts.

| | Share of the peak | Unknown |
|---|---|---|
| 12,000 clients offer 2.5 times the peak | 117% | 549, or 0.9% |
| 64 busy clients offer 22,000 a second | 198, 156, 97, 86%, and 1% while 150 other threads ran | 1,602; 4,411; 6,125; 9,790; 13,022 |
| Twice the peak of reads | 42, 57, 45% of the reads, and 76, 100, 100% of the commits | 545; 22; 62 |

These are later runs on a quiet machine, at `41d87427`, and the last two of the reads and the last of the fleet at `4986a547`. Three clusters ran side by side, each on nine cores. One more run of the fleet was cut off at 70 s, with no result.

| | Peak, a second | Share of it | Unknown |
|---|---|---|---|
| 12,000 clients offer 2.5 times the peak | 10,029; 10,080; 12,198 | 96, 68, 65% | 106; 1,786; 295, or 0.1, 3.2 and 0.5% |
| 64 busy clients offer 22,000 a second, after their first 2 s | 2,676; 3,310; 5,857 | 183, 174, 107% | 4,344; 1,968; 3,920 in the whole run |
| Twice the peak of reads | 13,958; 13,918; 15,124; 16,883; 16,145 | 70, 62, 71, 63, 68% of the reads, and all commits | None |

In the second second after the overload, the fleet's p99 was 42 to 45 ms. The busy clients' p99 was under 500 ms after 2 s.
So nothing collapses, and reads no longer stop commits. But a fleet [falls short of its peak](bugs/overload-falls-short-of-peak.md), and over 0.1% of the commits end unknown.

## Wrong guesses

- **That a connection's part of a credit can be dropped when its last call ends.** One that had fallen to a single call then stayed there, at a node with room.
- **That the tests showed an overload.** They drew each call's time between 0 and 3 s on a logarithmic scale, which gave 0 for all. No design could have passed. With an even load they still failed on the old code.
- **That a loop without processor time has long lines.** It has long turns. It begins all that it has read, and the queue is then in its mailbox, where no commit can pass a read. Hence the limit on a turn.
- **That a loop which has slept has missed nothing.** It also "sleeps" when its signal is already set. A fleet of 100 over TLS was then never rationed.
- **That one target suits all.** With 50 ms for patient callers too, a closed loop's p99 was 3 to 4 s where the median was 0.5, and a fleet's set-up timed out. The target now follows the callers' patience, and the long listed get a larger share.
- **That a caller without a credit should get one when its rationing ends.** A busy client then sent thousands at once, into the next queue. Two for each reply were still too many while a `Prepare`'s counted: most seeds left 25 to 324 of 4,800 unknown.

## What it costs

- Rationing is fair among clients, and not among calls. A client may wait 3 s or more for its turn, while another has several.
- An acknowledgement costs a slow node as much as a reply. So a client gets only one for each half of the patience that it has been asked for.
- A node of 0.6 names its queue in a way that this client ignores. So upgrade the nodes first. Clients of 0.6 still get `queue_ms` and `queue_ended`.
- A forwarding node rations only once it has a crowd of its own. One overloaded leader behind many such nodes is left to shedding.
