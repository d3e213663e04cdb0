# One load generator for Ledgerlock and its peers

**Problem.** The headline is a ratio against other systems. Two generators would differ in arrivals, popularity or
accounting, and the ratio would include that difference. And an open loop that queues its late calls grows without
bound under overload, while one that drops them silently hides the tail.

**Decision.** `internal/testing/bench/load` has the schedule, the Zipf draw and the histograms, and knows nothing of what it calls.
`ledgerlock bench` and `benchmarks/peer` both use it. The schedule is drawn only as fast as workers take it, so a backlog
is a time, not a queue. A call that is 3 s late is counted as not started, enters the histogram with that wait, and fails the point.

| Option for sharing it with the `benchmarks` module | Outcome |
|---|---|
| A copy | Not built. The copies would drift. |
| The peers' drivers in the main module | Not built. Users of the library would inherit pgx, gRPC and NATS as requirements. |
| `benchmarks/go.work` | Chosen. Plain `go mod tidy` can't be used there, since it ignores the workspace. The module must also require a recent `genproto`, or an old one from the main module's graph makes imports ambiguous. |

**Measured**, on a 32-core EPYC VM that other work shared, one short run each:

- Against a call that only sleeps, the generator offered 250,000/s on 12 cores, and added 2 ms to p99 (`BenchmarkOffer`).
- The number of clients mattered little. Saturated, with the servers' data on tmpfs, 4, 32 and 64 clients gave 128,000, 120,000
  and 136,000 commits/s, with the servers' cores full. That spread is within the noise. With 4, about a tenth of the load's CPU went to locks.
  The default was 64 at first. It went to 16 and then 8, which is 24 connections on three nodes, since a faster server showed the cost of more: see [commit-path.md](commit-path.md).

**Wrong guess.** The load's own CPU was first read with that of its children. The peers' servers are its children, so etcd's load seemed to need 8 cores.
