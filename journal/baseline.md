# The baseline

The first commit that does the main job is `438508887c26`, tagged `baseline`. Later versions are measured against it.
It seals differently from later clients, so it is always measured with its own binary as the load.

The servers had 12 of a virtual machine's 32 AMD EPYC cores, and the load the other 20 (`LOAD_CPUS=12-31`). Each cell lists every run in order.

| Load | Command in `benchmarks/` | Figure | Runs |
|---|---|---|--:|
| The highest rate with p99 under 50 ms, in steps of 10,000: 30,000/s | `./ledgerlock.sh 30000` | p99, ms | 32, 36, 40 |
| | | Server CPU, µs a commit | 294, 293, 298 |
| 40,000/s | `./ledgerlock.sh 40000` | p99, ms | 58 |
| Saturation | `./ledgerlock.sh 0` | Thousands a second | 104, 102, 99 |
| | | Server CPU, µs a commit | 111, 108, 111 |
| Idle, 100 B | `go run ./calls` | `Session.Commit` p50, ms | 2.42, 2.38, 2.31 |
| | | `ledgerlock commit` p50, ms | 14.9, 14.6, 14.7 |
| A fleet of 60,000 at 20,000/s | `PARTS=4 NODES=4 SETUP_S=40 ./ledgerlock.sh 20000 --fleet --duration 10s` | p99, ms | 26, 30, 33 |
| | | Closures | 0, 0, 0 |
| | | All servers' memory, GB | 4.8, 4.7, 4.8 |

In turns with those fleet runs, `8399603` had a p99 of 23, 25 and 28 ms, and 3.8, 3.7 and 3.7 GB.

The host is shared. [latency.csv](latency.csv) has the runs of the first three loads, with how long the machine's cores waited for the host in each.
They waited 9.4 s in the 217 s of the first two fleet rounds, and 24 s in the 110 s of the third.
