# The pace of handshakes, and what the storms take

**Clients' handshakes begin at a rate that falls while the node's commits are late. The goals for a storm and for a fleet's return are still missed at full size.**

## The rule

[The limiter](handshake-limiter.md) bounds how many handshakes compute at once, whatever that does to commits. A token bucket now stands before it.
Every 20 ms its rate rises by a tenth, or falls by a fifth if over a tenth of the commits took 25 ms in the node. For each slot it stays above 250 a second, or 75 in an overload.

We chose the commits' own time over the lateness of timers, since it is what the goal is about. Threads of low priority would hold up Go's collector. We built neither of those.
The constants are first guesses, and the rule's gain by itself was not measured.

## Runs

Each row is one run, on a VM with 32 AMD EPYC cores. The servers had 12 cores and the load 20, unless the row says otherwise. "Stolen" is the core-seconds that the host held back.

| `benchmarks/faults.sh partition-storm` | Stolen | Verdicts' p99 | The others' p99 in their worst second | Handshakes each |
|---|--:|--:|--:|--:|
| `d0b742f2`, `--duration 20s` | 3 | 3.45 s | 170 ms | 1.07 |
| `4cf81026`, `--duration 16s` | 334 | 14.8 s | 1,324 ms | Not all were in when it counted |
| That with `--clients 30000 --rate 10000`, 6 cores for the servers and 26 for the load | 1 | 1.79 s | 59 ms | 1.00 |

In the first row the load kept 17 of its 20 cores busy, and the median was nearly the p99. The last row has the same work for each server core, so we think that the load is the limit at full size.

| `benchmarks/faults.sh fleet-return`, 90,000 appliances | Stolen | p99 | For each server core, a second | Handshakes each | Slowest `status` | Spread out after |
|---|--:|--:|--:|--:|--:|--:|
| `d0b742f2`, `--rate 2000 --duration 8s --bound 60s` | 1 | 16.2 s | 460 | 1.00 | 267 ms | 25 s |
| `4cf81026`, `--rate 200 --duration 4s --bound 60s` | 88 | 17.8 s | 417 | 1.00 | 521 ms | 25 s |

The largest node held 414 MiB. While the connections spread out, the worst second had a p99 of 39 and 20 ms.

An appliance took 1.7 to 1.8 ms of the nodes' time, and 2.6 to 2.8 of the load's. Both ends of a bare handshake [take 1.18 ms together](resuming-tls.md), so the floor for a node is near 0.6 ms, and the goal needs 1.0.
With 15,000 appliances on two cores of another machine, one run took 0.9 ms each, or 1,014 a second for each core. There handshakes were 54% of the time, the loops 7%, the collector 6% and signs of life 3%.
We have not traced why the full size costs twice that. We had guessed the background load, and lowered the scenario's rate to match a fleet of this size, but the second run was no cheaper.

## An overload

`SERVER_CPUS=0-3 benchmarks/ledgerlock.sh RATE --fleet --isolated --overload --series --then STEPS` had 60,000 clients. No run opened a new connection, or had over one core-second stolen.

| Rate and steps | Commits a second in the overload, thousands | p99 in the third second after it |
|---|---|--:|
| `d0b742f2`, 8000, `2s=80000,9s=8000` | 26, 37, 53, 55, 54, 57, 52 | 22 ms |
| `4cf81026`, 20000, `2s=30000,4s=40000,6s=110000,12s=8000` | 26, 34, 35, 44, 33, 43 | 18 ms |
| The first, with `--patience 1s --objects-each 3` | 15, 5, 1.3, 0.9, 1.0, 1.0, 0.7 | 25 ms |

In the second run, 30,000/s already had a p99 of 75 to 101 ms, and 40,000/s was not kept up with. So callers that wait get more than the peak, after a first second at 88% of 30,000.
We don't know why that run was a third slower than the first. Callers that give up got almost nothing, until they had [a gate](shedding-late-calls.md#the-gate).

## What each rule gains, and what is left

These are single runs on two quiet VMs of the same kind, after [the changes for a crowd](packets-of-a-crowd.md). The switches are in `e5a86e7a`.

| `benchmarks/faults.sh partition-storm --duration 16s` | Verdicts' p99 | The others' p99 in their worst second |
|---|--:|--:|
| The first VM, `6592b57c`, under a profiler | 2.34 s | 81 ms |
| Without the pace | 2.28 s | 96 ms |
| The second VM, `e5a86e7a` | 2.63 s | 193 ms |
| A commit is late after 15 ms, whatever the usual delay | 3.18 s | **36 ms** |
| `a6a137e1`, with its own load, whose clients share caches | 2.78 s | 58 ms |

- **As it is set, the pace gains nothing beyond the noise.** A limit of 15 ms keeps the others under 50, for half a second more. We did not keep it, since the trial ignores the usual delay, and was not run with distant sites or a returning fleet. It is the next thing to try.
- Bringing more clients back to [their own nodes](resuming-tls.md) is what the second build adds. It showed no gain here.
- **The floor.** The others' commits take the nodes about 4.5 of their 12 cores, and the anchors some more. 12,000 handshakes at about 1.1 ms then need nearly 2 s of all the rest. So on this machine both goals can hardly hold at once.

| `benchmarks/faults.sh rotation-storm --duration 12s`, 60,000 clients | Scheduled rotations: p99, and in the worst second | p99 in the 1.5 s after each of three emergencies |
|---|--:|--:|
| Notices are spread out | 28 and 34 ms | 69, 40 and 45 ms |
| All go at full speed | 39 and 55 ms | 45, 50 and 55 ms |

An emergency's notices go at full speed in both rows. With 12,000 clients on a busy machine, sending them eight times more slowly closed 444 to 559 commits in place of 105 to 166, and the noise hid any gain. We kept the speed.

## What a returning appliance costs a node

`fleet-return --rate 200 --duration 4s --bound 60s` at `6592b57c` had 99% of 90,000 back in 12.5 s, which is 593 a second for each server core. Each took 1.00 handshakes, 1.34 ms of the nodes' time and 2.07 ms of the load's. The host held back 18 core-seconds.

| Part | Of the nodes' time |
|---|--:|
| X25519 and ML-KEM | 18% |
| Two checks of a signature, and signing | 16% |
| The rest of the handshake, with its system calls and allocations | 21% |
| The event loops | 9% |
| The collector | 6% |
| The scheduler | 5% |
| Accepting, and the Hellos | 10% |
| Signs of life | 3% |
| Dialing the site that is down | 2% |

Public-key work is thus 0.46 ms, which bounds a core at 2,200 a second, and the whole handshake bounds it at 1,350. No other part is large, so 1,000 would need most of them halved.
The shares are the same with 15,000 appliances on two cores, where each took 0.97 ms. So size adds no cost of its own. We think that each core is simply slower when all 32 are busy.

Two later runs of that small size, on a busy machine, brought back 845 and 889 appliances a second for each core. Handshakes had 48% of the cores' time, the loops 7%, the collector 5%, page faults 5% and growing stacks 2%, and 9% was idle.
Without any collection or growing of stacks, a core would thus gain under a tenth. We changed nothing.

## A lower limit, tried again

We tried a limit of 15 ms or twice the usual delay, which would suit distant sites too (`trial/more.py` in `e53b755a`). The host held back 737 core-seconds in these three runs, so they decide nothing, and we kept the rule.

| `partition-storm --duration 16s` | p99 before the fault | Verdicts' p99 | The others' p99 in their worst second |
|---|--:|--:|--:|
| Unchanged | 159 ms | 5.7 s | 474 ms |
| The lower limit | 805 ms | 5.2 s | 332 ms |
| That, and a crowd begins at half the rate | 122 ms | 4.4 s | 183 ms |

With 10,000 clients on a busy machine, the first two had 1.19 and 1.34 s, and 190 and 181 ms.
