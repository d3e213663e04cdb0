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
