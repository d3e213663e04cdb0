# What the fixes of 0.5 cost

`bdfd0c5a` (0.4) and `96df2e6d` ran in turns, three times each, on an otherwise idle VM with 32 AMD EPYC cores. Later commits change only `status` and some messages.
Each run is `benchmarks/ledgerlock.sh RATE --fleet`, with 60,000 clients, for 15 s. The quiet fleet adds `--isolated --warmup 15s`, so most of its commits come from a client that has been idle for three rotations or more.
No call was closed, unknown or wrong. Nothing was tuned, and no fix was timed by itself.

| Offered | Build | p50, ms | p99, ms | The worst call, ms | Server CPU for a commit, µs |
|--:|---|--:|--:|--:|--:|
| 200/s | 0.4 | 3.5; 3.2; 3.0 | 6.5; 6.1; 4.7 | 12; 21; 13 | 5,570; 5,249; 4,892 |
| | 0.5 | 3.3; 3.2; 2.9 | 5.6; 5.7; 4.5 | 19; 15; 13 | 5,029; 4,969; 4,661 |
| 20,000/s | 0.4 | 5.2; 4.9; 4.6 | 10.2; 9.6; 9.0 | 20; 20; 25 | 309; 313; 305 |
| | 0.5 | 6.0; 5.6; 5.7 | 12.0; 12.9; 10.7 | 24; 58; 22 | 305; 303; 303 |
| 120,000/s | 0.4 | 22.3; 19.3; 18.0 | 68; 43; 168 | 192; 124; 344 | 74.5; 74.1; 70.2 |
| | 0.5 | 22.4; 20.1; 19.7 | 267; 47; 314 | 517; 110; 640 | 77.2; 76.0; 76.1 |

At 20,000/s, the median p50 has risen by 0.8 ms, and p99 by 2.4 ms. At 120,000/s a commit takes 3% more CPU, and the two slow runs of 0.5 made only 118,000/s. Neither build held that rate under 50 ms on this VM.

## The storms

Each ran once on the final code, with `benchmarks/faults.sh`, on a busy machine. The servers had 6 cores and the load 7, in place of 12 and 20. No answer was wrong.
`rotation-storm`, `intent-storm`, and `fleet-return` with 90,000 appliances at 2,000/s, kept every promise.
**`partition-storm` failed:** 1,420 calls waited over 30 s after the heal, and the slowest 38 s. Other tests ran on the same cores, and p99 was 1.1 s before the fault.

On an idle VM with the usual cores, it kept every promise in three runs of each build, in turns. After the heal, p99 was 3.4, 4.7 and 3.1 s, against 2.4, 4.3 and 3.3 s for 0.4.
Before the fault it was 21, 161 and 29 ms, against 29, 18 and 30. The host held back over two cores in each build's second run.
