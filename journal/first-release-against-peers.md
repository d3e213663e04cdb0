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
