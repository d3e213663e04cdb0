# What the first fixes of 0.7 cost the main job

The fixes of fences, access and storage each touch the path of a commit: a datagram's reply looks its caller up in the register, and stores merge their tables.
So we timed `6eeeeaf9` in turns with release 0.6, on an otherwise idle 32-core AMD EPYC, with the cluster on tmpfs:

```sh norun
DATA_DIR=/dev/shm PARTS=10 benchmarks/ledgerlock.sh RATE --fleet --duration 15s
```

Each cell has the three runs in their order. Stolen time is in seconds, summed over all cores. No run had a wrong or unknown verdict.

| Rate | Build | p50, ms | p99, ms | Server µs a commit | Stolen |
|---|---|---|---|---|---|
| 20,000/s | 0.6 | 2.68, 2.58, 2.55 | 9.4, 4.2, 4.2 | 389, 380, 375 | 3.3, 1.0, 0.6 |
| | With the fixes | 2.62, 2.61, 2.52 | 4.3, 4.2, 4.1 | 383, 382, 375 | 1.5, 0.6, 0.3 |
| 100,000/s | 0.6 | 19.7, 8.3, 7.9 | 60.3, 15.6, 14.8 | 91.5, 81.9, 82.3 | 7.5, 0.3, 0.2 |
| | With the fixes | 9.1, 8.4, 8.3 | 18.7, 16.3, 15.6 | 83.2, 82.8, 81.6 | 1.1, 0.3, 0.2 |

The processor time of a commit is the same within the spread. In the two quiet pairs at 100,000/s, p99 is 0.6 to 0.8 ms higher, which three runs can't tell from noise. The first run of 0.6 lost the most time to its host.

These runs are too short for much merging, and use no real disk. Rollouts, reverts and the commit of a bundle now read more, and were not timed.
