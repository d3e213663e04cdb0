# The log and the store at the peak

**An entry's p99, from its proposal until it is applied, fell from about 20 ms to 10, and a commit writes 6% fewer bytes.** The two p99s are from different VMs. Most of a slow call's time now passes before its proposal or after its verdict.

## The problem

[A fleet's p99](figures-after-datagrams.md#what-stands-in-the-way) passed 50 ms with two cores idle, and on a real disk the burst ran out before that. Nobody had traced the first, or accounted for the bytes.

## The method

A throwaway build wrote a line for each entry, sync, segment, checkpoint, flush, compaction, collection and rotation, and for each table that Pebble wrote. One goroutine noted whenever it woke over 5 ms late.
The load gave its p99 for every 20 ms. For each kind of event we compared how often it overlapped the worst 7% of those steps, and how often any step.

The runs are `benchmarks/ledgerlock.sh RATE --fleet` for 8 to 15 s, on two VMs with 32 AMD EPYC cores, of which four nodes and three anchors had 12. Data is on tmpfs unless it says otherwise. **Each figure is one run.**
On the second VM the host took 170 to 330 core-seconds from each of our first four runs, and all four fell behind. We use them only for bytes, and to compare settings that took turns within one run.

## What the trace showed

| At 160,000/s, on the first VM | p50, ms | p99, ms | An entry's p99, ms | Late wake-ups a second | Cores |
|---|--:|--:|--:|--:|--:|
| Before any change, in the VM's first run | 47 | 243 | 30 | 28 | 10.8 |
| With records that have no pointers. The rest build on this. | 22 | 72 | 23 | 12 | 10.4 |
| Almost no collections | 19 | 63 | 22 | 8 | 10.1 |
| Almost no collections or checkpoints | 17 | 57 | 19 | 5 | 9.8 |
| Eight threads in place of four, and no more event loops | 18 | 54 | 22 | 1 | 10.5 |
| Rounds of 2 ms in place of 5 | 15 | 72 | 19 | 11 | 10.8 |

1. **Background work took the threads.** A checkpoint, its flush, a compaction and the collector can hold all four at once, and Go lets each run for 10 ms. Spare threads gained as much as removing that work did.
2. **Each new segment stopped the log for 14 ms,** five times a second on each node, because tmpfs allocates every page when space is set aside. On the disk that took 1.3 ms.
3. **Each node collected its garbage every 1.3 s.** Its extra room was for each connection, and a fleet that sends datagrams has none. A collection overlapped the worst steps up to twice as often as others.
4. **At 110,000/s on the disk, the spikes were rounds.** Most of the worst steps came just as a checkpoint ran, and the round had jumped from 3 ms to between 4 and 8. The median of such a step was up to 32 ms, in place of 10.

We had suspected rotations, sweeps and page faults. Neither of the first two overlapped over 11% of the worst steps in these runs. Page faults were 0.2% of the CPU once the host had backed the memory, and 17% on a VM where it had not.

## The changes

| Change | By itself |
|---|---|
| A memtable's records have no pointers. An entry's requests share one. | A record takes 32 bytes in place of 72. The median collection went from 42 to 26 ms at 160,000/s, and from 18 to 15 at 110,000/s. |
| A busy node has four spare threads. | See above. Switched each second in a run that the host disturbed, an entry's p99 was 29 ms with them and 50 without. |
| No space is set aside on a tmpfs that has plenty. | A new segment takes 0.1 ms. In that run an entry's p99 was 29 ms, against 55. **This helps only benchmarks.** |
| A busy node gets up to 700 MiB of room for garbage, with or without connections. | A collection every 2.6 s, for about 270 MiB more. We did not measure its share of p99. |
| No zeros are written ahead of a log that has just made a long write. | About 200 bytes a commit |
| A busy log's newest segment is pinned at once. | Until a quarter of it was full, a checkpoint copied its contents. That was 15 to 60 bytes a commit, and is now under 10. |
| Openers have tables of their own. | Compactions of heads write 35 bytes a commit in place of 65. |

Making the next segment ahead of time would have helped disks too, by 1.3 ms a few times a second. It needs another goroutine, and a file that every start, purge and count of space must know of. We did not build it.
Nor did we give background threads a lower priority, since the collector stops the process until each of them has run.

## Where the time goes now

This is the second VM's one undisturbed run, at 170,000/s for 15 s, with rounds held to 3 ms. The servers used 10.2 cores, which is 60 µs a commit.

| Phase | p50, ms | p99, ms | The least, ms | What it does |
|---|--:|--:|--:|---|
| **A whole call** | **13.8** | **51.8** | About 1 | |
| An entry, from its proposal until it is applied | 4.1 | 10 | About 0.7 | It waits for a majority's writes. |
| Of that, one write until it is anchored | 2.8 | 8 | About 0.5 | |
| Of that, before its sync begins | 1.6 | 5 | 0 | It waits for the round. |
| Of that, the sync | 0.3 | 1 | 0.3 | It copies. On the disk it waits 0.8 ms, or 3 at p99. |
| Applying the entry | 0.3 | 2 | 0.3 | It computes. |
| An event loop's turn of reading, of those over 2 ms | 3.7 | 19 | | It computes. |

The least is the measured sync and apply, with 0.1 ms for each hop. It leaves no time for gathering, which the cores could not afford at this rate.
**The last calls were last because they queued for an event loop.** A turn of over 8 ms overlapped 96% of the worst steps, and 74% of all. For a checkpoint that was 70% and 59%, for a compaction 53% and 24%, and for a collection 11% and 8%.

The CPU is from `perf` on the first VM, at 150,000/s and 67 µs a commit, with only the first and the fifth change:

| Work | µs | The least | How we counted the least |
|---|--:|--:|---|
| The event loops | 34 | | [Elsewhere](datagrams.md#where-a-commits-time-goes) |
| Applying, three times | 8.6 | 2 | Three blocks of SHA-256, and five misses of the cache |
| Raft, and sending entries to two followers | 7.7 | 2 | Four passes of AES-GCM at 4 GB/s, and five copies at 10 |
| Three logs | 4.0 | 1 | Two copies and a checksum |
| Checkpoints, flushes and compactions | 3.9 | 0.5 | Two copies of a record |
| Anchors | 1.5 | 0 | Their work is for each round. |
| Go's collector and scheduler, and what we could not place | 7 | 0 | |

So this half is at about five times its least, and we found no step that is worth over 1 µs. In applying, the dearest line has 4% of the samples. Anchors and copies we left alone.

## Where the bytes go

| Bytes a commit, over three replicas | Before | Now | Can it go? |
|---|--:|--:|---|
| The contents and their tag | 3,130 | 3,130 | No |
| The rest of the request: wraps, hashes, ID, writer and name | 880 | 870 | [About 200](shorter-commits.md), for 3 µs and a new format |
| The log's padding and promises | 20 | 20 | No |
| Zeros ahead, and whatever else the nodes wrote | 280 | 70 | |
| Records | 510 | 480 | Only by deriving them from the log |
| Heads, with their compactions | 140 | 110 | With larger checkpoints, for more memory |
| Pointers, indexes and values, with their compactions | 90 | 100 | A third |
| Contents that were copied | 60 | 0 | |
| Anchors, which overwrite their blocks | 85 | 90 | |
| The file system's own blocks, without a journal | 140 | 150 | |
| **All** | **5,300** | **5,000** | |

"Before" is one run at 110,000/s on the disk, by the device's counter. "Now" takes the log and the tables from the run at 170,000/s, and the other rows from a run on the disk with only the zeros mended, where the device counted 5,100.
The earlier figure of 5.1 kB is what the nodes alone wrote, and that is now about 4.8. Records differ between runs, and no change of ours made them smaller.

## Growing, and memory

`FILL_RATE=40000 WINDOW_S=55 SETTLE_S=15 benchmarks/grow.sh 20000 --keep`, on the second VM's disk with 12 cores for the servers, while the host took 72 core-seconds:

| | Goal | Measured |
|---|--:|--:|
| The largest disk, over the mean | 1.3 | 1.06 |
| The total, over what three nodes would hold | 1.3 | 1.03, and 1.16 when the load ended |
| p99 of the whole window, ms | 50 | 24 |

The cluster was balanced after 32 s. Two seconds at the end of the splits had a p99 of 112 and 81 ms, which [we traced later](growing-under-load.md). The nodes wrote 24 GB meanwhile, to end with 9.

`NODES=1 DURATION_S=40 benchmarks/memory.sh --objects 200000`, with cgo and on eight cores, peaked at 1,226 MiB with 8.6 GiB of data. With `RETENTION=10s` and `--size 100` it peaked at 1,402.
That load had reached 1,551 MiB on another machine, above the manual's 1,536, so we had first cut the heap's budget by 128 MiB.

## What stands in the way

- **On a disk whose burst binds, the bytes do.** Three copies of the request are 4.0 kB, which is already Valkey's 3.9. A record repeats 112 bytes of its request, so deriving it from the log would save about 9%. But records must outlive their contents, and survive damage to a segment.
- **In memory, the event loops do,** as the overlaps show. They also take half of the CPU.
