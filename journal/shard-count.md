# How many shards

**By default there is one shard for each node to lead.**

## The problem

With one shard, one node does all of the leader's work. With many, each batch is smaller, and each batch has fixed costs: Raft messages and a signature.
Shards never merge, so the default matters.

## Measurements

`SHARDS=N LOAD_CPUS=12-31 benchmarks/ledgerlock.sh RATE --duration 7s` on `8399603`: three nodes, Zipf 0.9 over 60,000 objects.
The servers had 12 of a virtual machine's 32 AMD EPYC cores. The runs alternated, and each cell lists all three in order.

| Shards | Saturation, thousands a second | CPU there, µs a commit | p50 at 80,000/s, ms | p99 at 80,000/s, ms | CPU at 80,000/s, µs a commit |
|--:|--:|--:|--:|--:|--:|
| 1 | 144, 152, 141 | 60, 57, 59 | 8.8, 9.5, 9.7 | 66, 43, 89 | 91, 92, 91 |
| 3 | 191, 196, 181 | 55, 53, 57 | 8.4, 7.5, 8.8 | 48, 39, 44 | 115, 114, 114 |
| 12 | 169, 186, 173 | 63, 58, 60 | 9.7, 9.8, 9.9 | 38, 28, 33 | 126, 126, 126 |
| 48 | 125, 136, 124 | 89, 82, 90 | 23.2, 20.3, 20.5 | 116, 77, 66 | 133, 134, 135 |

The host is shared. The machine's cores waited for it 9.2, 1.8 and 9.5 s in the three rounds, of about 135 s each.

The tail at 80,000/s spoke for 12, so 3, 6 and 12 then took turns near the limit: `7ac8de7`, 15 s a run, each stepping down after a p99 of 50 ms or more.
These are the p99s, in ms. A star marks a run in which the cores waited over 4 s for the host.

| Shards | 130,000/s | 120,000/s | 110,000/s | 100,000/s |
|--:|--:|--:|--:|--:|
| 3 | 62\* | 48, 181\* | 45, 41, 46 | |
| 6 | 112 | 69 | 93\* | 48, 35, 32 |
| 12 | 1,125\* | 64 | 45, 67 | 53, 54\*, 44 |

## Why

- One shard saturates with 8.6 of the 12 cores busy.
- 48 shards spend 60% more CPU on a commit at saturation, and lose a third of the rate.
- Three and 12 are close. Three have the higher peak, the lower median and the lower CPU in every round. Twelve have the lower p99 at 80,000/s in every round, by about 11 ms.

Near the limit, 12 lose that advantage. Three held 110,000/s under 50 ms in three runs of three, and neither 6 nor 12 did.
The count is a setting (`init --shards`), so there is no losing code.
