# The figures of the second and third releases

The manual had these figures until feature level 2. They are of the second release, `85b3449`, except where they name the third, `a6a137e1`.
No run gave a wrong answer. The commands ran in `benchmarks/`, and a list of figures has one for each run.

Unless a row says otherwise, the machine is a VM with 32 AMD EPYC cores and one ext4 disk for all servers, which runs nothing else. Its host has other tenants, and such machines differ by a third.
Servers are on cores 0-11, and the load on 12-31. The load keeps its intents on tmpfs, drives its clients through pipelines, and shares verified roots among them.

## What the fixes cost

The other sections have the second release's figures. Here it took turns with the third release on one machine. In the third, each write of an anchor took a second sync.

| Command | Figure | The second release | The third release |
|---|---|--:|--:|
| `./ledgerlock.sh 20000 --duration 10s` | p50, ms | 7.4, 5.2, 5.1 | 11.6, 8.0, 8.9 |
| | p99, ms | 19, 10, 10 | 26, 14, 16 |
| `./ledgerlock.sh 180000 --duration 15s` | p50, ms | 20, 14, 18 | 30, 25, 21 |
| | p99, ms | 51, 55, 39 | 108, 67, 55 |
| `./ledgerlock.sh 0 --duration 6s` | Commits/s | 219,000, 292,000, 231,000 | 216,000, 246,000, 243,000 |
| `./ledgerlock.sh 150000 --duration 15s`, on a machine with a busier host | p99, ms | 440, 67, 104 | 50, 124, 51 |

The third release passed each of the three storms in one run of `ledgerlock-faults run NAME --dir /dev/shm`, with 60,000 clients and six nodes sharing all 32 cores. Beside other heavy work, both releases miss the bound of 30 s in `rotation-storm`.

| Scenario | p99 |
|---|---|
| `partition-storm` | 4.3 s from the heal to a verdict, and 39 ms for everyone else |
| `rotation-storm` | 38 ms with scheduled rotations, and 72 to 88 ms with an emergency one |
| `intent-storm` | 791 ms to learn what committed, and 18 ms for everyone else |

## Commits over a few connections

The load is 60,000 objects of 1 KiB, with a rotation every 5 s, over 24 connections. The systems took turns on one machine, with `./run.sh --disk-rate 380 --systems NAME@RATE`.
A rate counts if all three runs have p99 under 50 ms. The host took 7% of the machine's time in the first round, and about 1% in the others.

| System | Commits/s | p99 in 15 s, ms | CPU for a commit, µs: servers; load |
|---|--:|--:|--:|
| **Ledgerlock** | **180,000** | **26, 31, 35** | 43 to 44; 43 to 45 |
| | 200,000 | 164, 2,183, 58 | |
| Valkey 9.1 | 180,000 | 108, 34, 42 | 39 to 45; 14 to 15 |
| | 210,000 | 69, 39, 61 | |
| PostgreSQL 18, grouped | 130,000 | 572, 27, 27 | 48 to 51; 15 |
| Ledgerlock's first release | 100,000 | 63, 54, 54 | 76 to 82; 71 to 73 |

Valkey has held 180,000/s in three runs of three on another machine, so we count that as its rate. Three NATS streams, three etcd clusters and ungrouped PostgreSQL saturated at 40,000/s, 36,000 and 25,000, in one run each.

| In runs of 60 s | Commits/s | p99, ms |
|---|--:|--:|
| Ledgerlock, on a second machine | 85,000 | 164, 24, 24 |
| Ledgerlock | 100,000 | 614, 382, 1,499 |
| Valkey | 125,000 | 2,014, 1,477, 3,047 |

**The disk is the limit.** It takes new data quickly for 12 GB or more, and then at about 470 MB/s. A commit puts about 4.6 KB on it, of which 3.1 KB are the three copies of its contents.
In runs of 6 s, which stay within that burst, 200,000/s has a p99 of 26, 27 and 28 ms. [The journal](shorter-commits.md) works out why no system that keeps three copies can reach the goal on such a disk.

## A fleet

Each of 60,000 clients has its own identity and connection, and there are four nodes. The command is `./ledgerlock.sh RATE --fleet`.
The clients first [move to their leaders' nodes](moving-to-the-leader.md), as appliances do once. `--fresh` loads them before that, which costs about a tenth more CPU at high rates.

| Load | Goal | Measured | |
|---|---|---|---|
| 20,000/s | p99 ≤ 10 ms | 12 and 22 ms | **Missed** |
| 80,000/s | p99 < 50 ms | 28, 31 and 65 ms, at 89 to 98 µs a commit | Met in two runs of three |
| 100,000/s | p99 < 50 ms, at 80 µs | 416 ms, at 94 µs | **Missed** |
| A node's memory for each connection, on a shared machine | ≤ 20 KiB | 17 KiB | Met |

The run with 12 ms lasted 6 s, and the others 15. In the runs with 22, 65 and 416 ms the host took 4 to 10% of the machine's time. [The journal](tail-of-the-commit.md) traces the slowest commits.

## Faults

The rate is 20,000 commits/s. Each row is one run of `./faults.sh`.

| Fault | Scenario | Goal | Measured | |
|---|---|---|---|---|
| A node is killed, or paused, with 45,000 clients on five nodes | `failover --clients 45000` | Every verdict within 2 s | 0.5 s; 1.6 s | Met |
| A planned restart, or the loss of an anchor | The same | p99 < 50 ms | 17 ms; 13 ms | Met |
| 12,000 of 60,000 clients are in doubt, after a cut of 2 minutes | `partition-storm` | p99 ≤ 1.5 s; the others < 50 ms in every second | 2.6 s; 153 ms | **Missed** |
| 60,000 clients, and a rotation every 4 s | `rotation-storm` | No closure | None, with p99 76 ms. An emergency rotation closes 3,700 to 5,500. | Met |
| The same, with the servers and the clients all on 5 cores | `rotation-storm` | It passes | It fails: an admin's call got no answer in time | **Missed** |
| 1,200 clients lose their intent | `intent-storm` | Within 1 s; the others < 50 ms | 0.7 s; 29 ms | Met |

These were measured with the servers and the load on 8 to 12 cores in all, beside other work:

| Fault | Goal | Measured | |
|---|---|---|---|
| One node's fsyncs take 20 ms, or it is starved of processor time | p99 < 50 ms again within 3 s | After 2 to 3 s; [more cases](slow-machines.md) | Met |
| A wiped node copies 2.2 GB (`./background.sh`) | ≥ 100 MB/s; p99 < 50 ms | 180 MB/s; 31 to 39 ms in each second | Met |
| The same beside a split and a backup | p99 < 50 ms | 32 to 53 ms | **Missed** in one second |
| The same, and then every node is killed and starts with a cold cache | Callers wait ≤ 5 s | 2.1 s | Met |
| A fleet of 30,000 offers twice what the cluster can take | ≥ 80% of the peak | 67% on average, and 74 to 84% after 5 s | **Missed** |
| One client floods a node (`go run ./flood`, on 8-core VMs) | The others' p99 < 50 ms | 10 to 56 ms, and once 71 | Mostly met |

## Other loads

| Load | Command | Goal | Measured | |
|---|---|---|---|---|
| 20,000 commits/s over 24 connections | `./ledgerlock.sh 20000` | | p99 9 ms | |
| The same with sizes from 100 B to 1 MiB | `--heavy-tail` | Small ones: p99 < 50 ms | 15 ms | Met |
| The same beside 64 writers of one object | `--contenders 64` | None starves | A writer's p50 300 ms, and p99 335; the others' p99 9 ms | Met |
| 400,000 verified head reads a second | `./ledgerlock.sh - --read-rate 400000` | p99 < 50 ms | 14, 17 and 17 ms | Met |
| One commit reaches 60,000 watchers | `go run ./watchers -watchers 60000 -rounds 6 -beside` | Within 500 ms; other commits < 50 ms | 443 ms in the worst round; 15 ms | Met |

## Each call

These are medians in ms on an idle cluster, over three runs of `go run ./calls`. They include the client's fsync.

| Call | 100 B | 1 MiB | The first release: 100 B | 1 MiB |
|---|--:|--:|--:|--:|
| `Put` | 2.7 to 3.4 | 14 to 18 | 2.5 to 3.0 | 13 to 18 |
| `Get` | 1.0 to 1.2 | 9 to 12 | 2.1 to 2.6 | 7 to 11 |

A command adds its own start and a TLS handshake: `ledgerlock get` takes 23 to 25 ms, measured on a shared machine.
