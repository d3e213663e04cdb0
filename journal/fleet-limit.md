# The limit of a fleet's commits

The goals were a fleet of 60,000 at 130,000 commits/s and 65 µs, with p99 under 50 ms; p50 5 ms and p99 10 at 20,000/s; and 200,000/s over few connections. None was met in three runs of three.

Servers had 12 cores of a 32-core virtual machine, and shared one disk. Each table is from another such machine. Their hosts differ: nearly the same code at 130,000/s took 76 µs on one, and 94 to 99 on another. No run gave a wrong answer.

## Against the last release

`benchmarks/ledgerlock.sh RATE --keep`, with `--fleet` where it says so. Runs of 15 s, in turns, under the same load generator.

| | `a6a137e1`: p50; p99, ms; µs | `7e9c7de0` |
|---|--:|--:|
| A fleet at 20,000/s | 9.5; 17.4; 290 (one run) | 5.9, 5.8, 6.0; 12.4, 11.8, 12.6; 307 to 311 |
| A fleet at 90,000/s | 20, 18, 18; 174, 33, 32; 97, 89, 88 | 16, 16, 17; 27, 26, 28; 83, 81, 85 |
| 200,000/s | 18; 1,194; 42 (one run) | 14, 14, 17; 36, 286, 43; 41 to 44 |
| 130,000/s of text for 60 s | | 344; 1,043; 52 (one run, around which the host held back 500 core-seconds) |

On other machines, 8 s of text had p99 29 ms at 49 µs. The fleet's best run at 130,000/s had p99 88 ms at 76.5 µs. On the slowest host, 110,000/s had 69, 436 and 2,540 ms.
200,000/s writes about 940 MB/s, which nearly uses up this disk's burst in 15 s. We take that for the cause of the run that missed, but did not check it.

We first suspected that feature level 2 had slowed a commit. It had not: at 20,000/s `e5bb1a58` had p50 6.5, 6.1 and 6.5 ms, against 10.2, 9.9 and 9.7. So most of the first row's gain is the anchor's single sync.

## The roofline

| Part of a fleet's commit at 130,000/s | µs |
|---|--:|
| All that a commit costs over few connections | 41 |
| One receive, one send and epoll, less what that row has | 21 |
| The rest: [cold state](cold-connections.md), marking it, small TLS records, and a fourth node | 14 |

So 62 µs is the floor with a packet each way, even if connections cost Go nothing. On loopback, the send's 15 µs include the client's receiving and waking it.
The first row is flat: copying and SHA-256 have about 8% each, spread over a dozen callers, and no other function of ours has 4%.
The servers saturate at 10.3 to 11 of their 12 cores, and p99 had passed 50 ms at 9.8. So 130,000/s needs about 70 µs.

At 20,000/s a commit spends 4.4 ms in the node: 1.1 before it is proposed, 3.1 until it is applied, and 0.2 for the reply. A write waits 0.4 for the log, 0.7 for its sync, and 1.5 for the anchors.
At 150/s the node takes 2.2 ms, and the sync still 0.6. So the rest is waiting for batches that are under way. About 1.5 ms more is outside the node, at either rate.

## What did not help

Most were switched within one run, in phases of 2 to 5 s, so small gains would not show.

| At 20,000/s | p50, ms | µs |
|---|--:|--:|
| Unchanged | 6.0 | 351 |
| 1, 3 or 6 uncommitted entries, in place of 2 | 6.2, 6.2, 5.8 | 330, 368, 419 |
| 4 of them, and a sync at most each millisecond | 5.6 | 378 |
| Anchors write with `O_DIRECT` | 5.8 | 346 |
| No checkpoints and no collections | 6.2 | 346 |
| Two threads in place of four | 7.2 | 299 |

| At 20,000/s, on a noisier host | p50, ms | µs |
|---|--:|--:|
| Unchanged, at the start and the end | 7.4, 7.0, 6.3 | 300 to 321 |
| The log waits until its last record is anchored, with 2 or 4 uncommitted entries | 7.2, 7.2 | 285, 303 |
| 8 entries, a sync each millisecond, and `O_DIRECT` | 5.8 | 375 |
| 6 entries, a sync each 2 ms, and `O_DIRECT` | 6.3 | 315 |

We guessed that seven processes' syncs were queueing at the one disk, so that fewer would each be quicker. They took 0.7 ms however few there were.
More uncommitted entries buy up to 0.5 ms for 8 to 20% more CPU, which does not reach the goal. We kept two.

| Near the peak | Outcome |
|---|---|
| Three loops and five threads for each node | 79 to 84 µs, against 73 to 80 |
| Read each millisecond and propose each 3 ms, so that only the log waits a whole round. Also a scheduler's slice of 200 µs. | Single phases promised half the median. Three pairs of whole runs at 110,000/s had 96 to 99 µs and p99 518 to 1,080 ms, against 89 to 108 µs and 69 to 2,540 ms. |
| The same waits, with a sync each 7 ms | 86 µs either way at 100,000/s |
| Entries of 512 KiB, each 7 ms | 84 against 86 µs, for a longer wait |
| Profile-guided optimization | 79 µs in one run, beside 80 with other switches |
| Up to 512 MiB of garbage at the start of a burst | The first seconds stayed the worst, and the servers held about 300 MiB more. |
| Collapsing the heap into huge pages under load | p99 of seconds. The disk's burst may have run out at the same time. |

## What to try next

- **The start of a burst.** Near the peak, most runs that missed had built their backlog in the first two seconds, and then had no room to work it off. Heaps grow then, and every client needs new keys. We have not profiled it.
- **A load on other machines,** which would show how much of the 15 µs is the client's.
- **Segments that have been written before,** whose sync need not also record new extents.

Two trials that are not in the tree are commits `df1cc146`, in which only the log waits for a long round, and `23184c3c`, which gives the heap more room.
