# The figures of 0.4

This has every run behind [the performance page](../docs/performance.md)'s figures of the final code. Each section ran on one VM with 32 AMD EPYC cores, which ran nothing else. No run was repeated or left out.

## A fleet, in turns with 0.3 and the peers

`benchmarks/run.sh --touch 0 --runs 1 --same-load --disk-rate 350 --systems NAME@RATE`, at 65101050. 0.3 is a6a137e1. A run lasts 15 s. There were three turns, each with the others first.
The host held back 6, 14 and 1,154 core-seconds from the others' turns, so **their third turn was starved**, and 23, 6 and 1 from those of 0.4. No run had a wrong answer, an unknown outcome or an error.

| System | Offered a second | p50, ms | p99, ms | Server CPU for a commit, µs |
|---|--:|---|---|---|
| 0.4 | 20,000 | 4.98; 4.75; 4.25 | 9.90; 8.89; 10.13 | 309; 306; 305 |
| | 110,000 | 17.4; 16.9; 16.3 | 32.1; 29.4; 27.8 | 76.0; 72.9; 70.8 |
| | 120,000 | 18.4; 17.5; 17.3 | 35.9; 32.4; 30.8 | 71.8; 69.3; 67.8 |
| | 130,000 | 24.5; 20.9; 19.0 | 217; 56.5; 44.3 | 72.4; 72.7; 65.1 |
| 0.3 | 80,000 | 17.0; 17.4; 17.2 | 40.5; 32.4; 33.4 | 97.7; 97.7; 97.3 |
| | 90,000 | 20.3; 18.1; 3,281 | 41.3; 32.7; 3,871 | 99.0; 90.4; 139 |
| Valkey | 90,000 | 17.7; 19.0; 28.7 | 31.1; 32.8; 622 | 88.2; 89.2; 90.4 |
| | 100,000 | 23.0; 26.7; 281 | 48.3; 59.4; 484 | 85.1; 86.6; 88.7 |
| Valkey behind gateways | 110,000 | 14.4; 14.5; 3,025 | 35.5; 34.3; 3,451 | 80.4; 79.2; 104 |
| | 120,000 | 18.9; 19.0; 1,191 | 50.9; 55.3; 2,020 | 77.1; 78.2; 83.3 |
| PostgreSQL behind gateways | 50,000 | 5.7; 5.4; 20.6 | 9.0; 8.7; 54.9 | 139; 136; 152 |
| | 70,000 | 6.7; 7.9; 6.4 | 12.2; 16.7; 12.3 | 119; 125; 114 |

The rates were too low to find the peak of PostgreSQL or of 0.3. The 217 ms was not traced.
These were the first runs with all three [shorter waits](shorter-waits.md). On another host, the code before them had p99 48 to 53 ms at 130,000/s, at 71 to 74 µs, and p50 4.6 to 5.2 ms at 20,000/s. The two did not run in turns, so neither a gain nor a loss is shown.

## Storms

`benchmarks/faults.sh SCENARIO`, with seed 1, at d9198625, one at a time. **Every run kept every promise.**

| `rotation-storm`, with `SERVER_CPUS=0-4 LOAD_CPUS=0-4` | First | Second | Third |
|---|--:|--:|--:|
| Slowest call in the measured phases, s | 26.2 | 28.8 | 25.9 |
| Verdicts a second during scheduled rotations, of 20,000 offered | 6,919 | 6,709 | 7,122 |
| Their p99, s | 18.1 | 20.3 | 17.6 |
| New connections for each client | 0.14 | 0.28 | 0.14 |

The host held back under 0.1 core-seconds in each. The bound is 30 s, so the margin is thin, and [the known issue](bugs/starved-nodes-leave-callers-in-doubt.md) stands.

The rest ran once each, on the usual cores. The host held back 19 core-seconds from the first two together, and 5 from the last two.

| Scenario | Figures |
|---|---|
| `partition-storm --duration 16s` | The 12,000 had verdicts with p50 2.25 s and p99 2.62 s, and 1.00 handshakes each. The others' p99 was 49.8 ms, and 61.8 in their worst second. |
| `rotation-storm --duration 12s` | Scheduled rotations closed nothing, with p99 31.9 ms, and 62.6 in the worst second. Three emergencies closed 2,524, 1,408 and 1,413, with p99 56.7, 40.8 and 45.0 ms. |
| `fleet-return --rate 200 --duration 4s --bound 60s` | 90,000 returned at 7,680 a second, or 640 for each core, with p99 11.6 s and 1.01 handshakes each. Commits meanwhile had p99 447 ms. |
| `failover`, with 256 clients | The slowest call took 335 ms after a kill, 576 after a pause, 55 after a stop, and 21 after an anchor's kill. |

## Single points

`benchmarks/ledgerlock.sh ARGUMENTS --keep`, straight after the storms on the same VM, with no pause for the disk. The host held back 3 core-seconds in all. No answer was wrong.

| Arguments | Done a second | p50, ms | p99, ms | Server CPU, µs |
|---|--:|--:|--:|--:|
| `20000 --fleet --duration 15s`, with `NODES=24 SHARDS=96 CLIENTS=12000` | 20,003 | 16.2 | 30.6 | 330 |
| The same, with `SHARDS=24` | 19,974 | 15.1 | 24.9 | 252 |
| `200000 --duration 15s` | 191,133 | 15.3 | 1,163 | 39.9 |
| `- --read-rate 400000` | 400,295 | 6.1 | 24.1 | |
| `20000 --heavy-tail --duration 8s`, the small commits | 18,327 | 5.6 | 14.1 | |

## PostgreSQL's next rates, and a backup

These are single runs at fac59946, on a third VM. Behind gateways, PostgreSQL kept up with 120,000/s, with p50 21.5 ms and p99 271 ms, at 88 µs. At 100,000/s it had 12.6 and 245 ms, at 97 µs.
The host held back 14 core-seconds. The tails were not traced, so its peak may be well above 70,000/s.

`benchmarks/backup.sh LEDGERLOCK 3 300000` made a backup of 903 MB at 290 MB/s, verified it at 705 and restored it at 544. For an archive's base, the rates were 759, 262 and 237.

## An agent's memory

`benchmarks/agent-memory.sh` ran on a busy machine, built with `CGO_ENABLED=0`. The figures are resident kB.

| Build | Idle, 1 KiB | Its peak | Idle, 1 MiB | Its peak |
|---|---|---|---|---|
| 40112237, stripped | 13,496; 13,484; 13,420 | 29,900; 27,024; 27,404 | 15,920; 16,688; 16,428 | 31,132; 30,904; 31,060 |
| eaa35d46, with the release's flags | 13,848 | 29,328 | 16,588 | 31,144 |

One more run of the second build gave no figure in 120 s, and was stopped. A whole run usually takes a minute. The script deletes its log, so the cause is unknown.
A plain `go build` of e5c3263b had given 32 to 34 MB when idle.

A later look found no hang. Four runs at once on two cores, two of them with release 0.4, each spent 132 to 145 s on reaching their last commit, and each agent had the last version within a second of it.
So a busy machine alone can take the script past 120 s, though the first figure came within a minute in each. The plain build's extra memory was pages of its program file: 28 MB against 7 MB, with 6 MB of anonymous memory in both.
