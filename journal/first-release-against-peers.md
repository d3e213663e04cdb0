# The first release against its peers

These were the published figures of `9e0e394`. They did not repeat. On two other machines of the same kind it held 140,000 to 170,000/s in two runs of three, and 80,000/s in two of three.
Grouped PostgreSQL was also [short of its best](valkey.md#postgresql-was-not-at-its-best), and Valkey had not been tried. So the ratios below flatter us, and we no longer claim them.
A, B and C are virtual machines with 32 cores. C lost a third of its speed within an hour.

## The highest rate with p99 under 50 ms

60,000 objects, 1 KiB, a rotation every 5 s, 24 connections, 15 s a point, systems in turns. A rate counts if three runs of three meet it.
`./run.sh --load-cpus 12-31`, on C:

| System | Commits/s | p99, ms | Server CPU, µs a commit | Lowest rate that missed: p99, ms | Saturated |
|---|--:|--:|--:|--:|--:|
| Ledgerlock `9790a83` | **200,000** | 37, 44, 45 | 47 to 48 | 210,000: 104 | 228,000 |
| PostgreSQL 18, grouped | 106,000 | 17, 18, 18 | 67 to 72 | 114,000: 161 | 138,000 |
| Ledgerlock `baseline` | 38,500 | 48, 49, 50 | 233 to 241 | 40,300: 60 | 109,000 |

The other peers were only saturated, once each for 10 s: three NATS streams took 40,000/s, three etcd clusters 36,000, and ungrouped PostgreSQL 25,000.

![Latency against load](latency.svg)

| The same comparison | Ledgerlock | PostgreSQL, grouped | Ratio | Server CPU, µs a commit |
|---|--:|--:|--:|--:|
| C in its fast spell, at `b835c2a` | 254,000 | 118,000 | 2.2 | 35 to 36, against 53 to 54 |
| A, at `7bcb55e` | 200,000 | 140,000, in three runs of four | 1.4 | 45 to 47, against 58 to 60 |
| B, saturated only, at `49e43f4` | 171,000 to 177,000 | 125,000 to 126,000 | 1.4 | 50 to 52, against 68 to 69 |

The 2.2 flatters us. In the first two rows PostgreSQL had 4 GB of buffers and 6 GB of log, and above 120,000/s on C it stalled, probably at one of those limits.
It now gets 8 and 24, with which it once saturated at 182,000/s in the fast spell. [latency.csv](latency.csv) has every point of both searches on C.
The goal of 40 µs a commit was met only in the fast spell. The tail also depends on the load's settings, and we chose those that suit it best.

**Why not more.** The servers' cores are the limit: the data on tmpfs adds about an eighth. Near that limit a stall leaves a backlog that drains slowly, and the worst are the load's own garbage collections.
The [profile](commit-path.md) is flat. The disk comes next: a commit puts about 5 KB on it, for three replicas.
Under `fio`, A's takes 1.4 to 2.0 GB/s for some 20 GB, and then 510 MB/s. **So on such a disk the figure is a burst:** after about 16 s at 220,000/s the rate fell by half.

## Its other loads

This section and those after it were measured on `9e0e394` or just before.
The rate is 20,000 commits/s unless it says otherwise.

| Load | Command | Goal | Measured | |
|---|---|---|---|---|
| 100,000 `Get`s a second, beside the commits, on A | `--read-contents` | | p99 18 ms; the commits' 20 ms | |
| 64 writers on one object, on A | `--contenders 64` | None starves | 312 wins/s; a writer's p99 3.3 s, worst 7.9 s; the others 7 ms | **Missed** |
| 400,000/s offered, 4,096 calls at once, on A | `./ledgerlock.sh 400000` | 80% of the peak | 273,000/s for 6 s, in 2.0 GiB | Met |
| A node is cut off; 256 clients, on C | `./faults.sh cut-node` | Every verdict within 1 s | 566 ms | Met |
| 30,000 clients on 3 nodes, so a third reconnect, on C | `./faults.sh failover --clients 30000` | Within 2 s | Killed 0.5 s, stopped 1.1 s, paused 1.9 s, and 3.0 s as it resumes | **Missed** |
| 60,000 clients, a rotation every 4 s, on C | `./faults.sh rotation-storm` | No closure | None, with p99 120 ms. An emergency rotation closes about 1,400. | Met |

With servers and all 60,000 clients on 8 cores, `rotation-storm` passes, at 11,000 to 18,000 verdicts a second. On 5 or 6 busy cores it fails: some calls wait over its 30 s.

## Large stores and repair

One run at `11bbf11`, on VMs with disks, 2 ms apart: three nodes of 6 cores, with anchors and load on others. It made 50.4 million commits in 42 minutes, with a contents retention of 60 s.

| | Goal | Measured | |
|---|---|---|---|
| p99 of each minute | < 50 ms | 14 to 26 ms | Met |
| A node's memory | Flat | 0.9 to 1.2 GiB | Met |
| Disk for a commit, contents aside | ≤ 200 B | 181 B | Met |
| The oldest retry | < 50 ms | p99 16 ms | Met |
| Restart | ≤ 10 s | 0.5, 0.8 and 0.4 s | Met |

Without a retention, a commit's request also stays, which by our estimate adds 250 to 450 B.

Repair was timed with `scale/repair.sh` on B, at 20,000 commits/s and with under a million records. Three nodes of 6 cores shared one disk.

| | Goal | Back after | The callers' worst second, p99 |
|---|---|---|---|
| A restored node that copies 900 MB; its old files are moved aside | 14 s; < 50 ms | 3.1 and 3.1 s | 28 and 27 ms |
| The same; its old files are deleted from the shared disk | | 3.1 and 2.6 s | **70** and 49 ms |
| A wiped node that copies 1,200 MB; the same deletion | 100 MB/s; < 50 ms | 4.6 s, or 260 MB/s | **82** ms |

It has not been timed again on the large store, where `11bbf11` took 9 to 18 s for 700 MB, and the worst seconds were 59 to 186 ms.

## Each call

p50 in ms, from `go run ./calls` and `CONGESTION=cubic ./slow-link.sh 600ms 2`. The slow link has a 600 ms round trip, and loses 2% each way. Its 1 MiB figures are single calls.

| Call | Idle, on A: 100 B | 1 MiB | Slow link: 100 B | 1 MiB |
|---|--:|--:|--:|--:|
| `Session.Commit` | 1.8 | 12 | | |
| `Put` | 1.7 | 13 | 605 | 2,145 |
| `Put`, without keys | 1.9 | 11 | | |
| `Put`, an old retry | 1.6 | 2 | | |
| `Update` | 3.0 | 19 | | |
| `Open`, `Resolve`, `Lookup` | 1.4 | | | |
| `Get` | 1.4 | 7 | 604 | 2,495 |
| `History`, 10 versions | 1.5 | | | |
| `ledgerlock commit` | 12 | 38 | 3,180 | 8,166 |
| `ledgerlock get` | 14 | 29 | 1,832 | 7,683 |
| `ledgerlock log` | 14 | | | |
| `ledgerlock verify` | 11 | 16 | | |


## The rebuilt path, before its rounds were shortened

On other machines than the peers' runs, it held 150,000/s in six runs of six (p99 26 to 38 ms, 36 to 43 µs a commit), and 175,000/s in one of three.
On one machine Valkey held 180,000/s (28, 36, 48 ms), grouped PostgreSQL 120,000/s in two runs (24, 33 ms), and `9e0e394` missed 80,000/s in one run of three.
