# The slow mode near the peak, and what a commit costs

**The slow mode was the longest round.** A node took its own threads' waits for each other as a shortage of processors, with a quarter of them idle.
That is fixed, and the median near the peak fell by up to a third. **The highest rate has not measurably risen, and 1.5 times Valkey's is missed.**

## The problem

At 130,000/s, runs of 0.6 began with a p50 of 7 to 9 ms. After 4 to 8 s they went to 18 ms, at the same rate, and stayed there. We suspected rounds, and the first checkpoints.

## The method

Each table is from a fresh VM with 32 AMD EPYC cores, and only figures within a table can be compared. The command is `DATA_DIR=/dev/shm benchmarks/ledgerlock.sh RATE --fleet --keep`, so four nodes and three anchors share 12 cores.
[A trial build](the-slow-mode.patch) logged each node's round, the time that its threads ran and waited for a core, and the phases of one call in 32. It could change its settings every 3 s, so that all met the same host.
**Unless a table says otherwise, a row is two or three seconds of one run,** with a p99 for each second. Every answer and every head was checked, and none was wrong.

## The cause

This is 0.6's rule at 130,000/s, with ten load processes. Cores are summed over the four nodes.

| Second | Round, ms | Running, cores | Waiting for a core | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| The first | 2.2 | 10.2 | 12.3 | 12.9 | 40 |
| Each of the next 14 | 6.2 to 7.2 | 8.5 to 9.3 | 3.3 to 5.5 | 14 to 18 | 27 to 42 |
| Another run, held at 0 | 0 | 10.2 | 13.0 | 9.1 | 27, 34 |
| Held at 3 ms | 3 | 9.7 | 7.8 | 8.2 | 22, 25 |
| Held at 5 ms | 5 | 8.2 | 3.2 | 12.2 | 21, 22 |

[The rule](one-rule-for-rounds.md) counted a thread that waits like one that runs. 8.7 and 3.4 are over 12, so each node believed that it had nothing to spare, and chose the longest round that its rate allows.
But three cores were idle. Rounds begin together, so each begins with a burst of threads that wait for each other, and a long round keeps that burst. The few quick seconds were the estimate's half-life of 1 s.
Checkpoints had nothing to do with it.

| Option | Outcome |
|---|---|
| Count only the time that threads run | Not built. It misses a tunnel's work and other programs, as the rule's journal shows. |
| Count only the machine's idle time | Not built. Work that gives way to the node would keep its rounds long. |
| Rounds that don't begin together | At 165,000/s and 4 ms: p50 14 and p99 41, 40. At 2 ms: 25, and 48, 178. No better. |
| **Waits count only as far as the node's processors were busy** | Chosen. At 130,000/s the round stayed at 2 to 3 ms, on two VMs. |

## Where the time goes

This is 0.6's path with the first fixes of 0.7, by `perf` at 160,000/s, where a commit took 64 µs. The least is [our earlier estimate](socket-to-log.md#where-the-time-goes), of 21 µs in all.

| Work | Share | µs | The least |
|---|--:|--:|--:|
| Receiving datagrams | 3.9% | 2.5 | 2 |
| Opening them, with the visit, the filter and decoding | 9.8% | 6.3 | 2 |
| Checking rights, the seal and the quota | 14.6% | 9.4 | 2.8 |
| ChaCha20-Poly1305, for both of those and for replies | 4.7% | 3.0 | |
| Sending replies, which on loopback includes delivering them | 11.9% | 7.6 | 2 |
| Looking each reply's caller up in the register, which is new since 0.6 | 3.3% | 2.1 | 0 |
| The rest of a reply, with its signature | 8.0% | 5.1 | 1.5 |
| Raft, and applying on three replicas | 14.6% | 9.4 | 4 |
| Sending and receiving entries | 8.4% | 5.4 | 3 |
| Three logs. Half of that is tmpfs allocating pages. | 4.7% | 3.0 | 2 |
| Checkpoints, flushes and compactions | 5.5% | 3.5 | |
| Anchors, Go's scheduler and the rest | 10.6% | 6.8 | 2 |

## What each change gains

| Change | By itself | |
|---|---|---|
| The rule above | At 130,000/s, p50 8.2 ms with a round of 3 ms, against 12.2 with 5 and 16.5 with 7. It spends about one more core, of three that were idle. | Kept |
| Event loops keep a round of 1 to 3 ms. They had divided it by the threads, and dropped it as too short. | At 130,000/s and 3 ms: 9.2 cores against 9.5, and p50 11.5 against 13.1 | Kept |
| A client's advice on renewal is kept with its pass | 3.3% of the profile | Kept |
| An account lies in its book's own cache line | Opening one fell from 1.1% of the profile to 0.8, and closing it from 0.8% to under what we listed. | Kept |
| A port reads only the sockets that its poll has named | None that we could measure with four sockets. With Linux's default `rmem_max` a port has 16. | Kept |
| No spare threads for nodes that share a host | See below | Kept |
| Two loops for three cores, in place of three | See below | Kept |
| `PREFETCHW`, in assembly, for the next call, its frame and its logged form | Nothing: 10.1 cores with and without, in seven turns each at 170,000/s | In the patch |

At 180,000/s, with rounds of 3 ms and ten load processes:

| Setting | Running, cores | Waiting | Inside the node: p50 / p99 | The caller's p50; p99 |
|---|--:|--:|--:|--:|
| 4 threads and 4 spare, with 3 loops | 10.8 | 12.0 | 23 / 72 | 37; 97, 85 |
| The same, later in the run | 11.0 | 12.2 | 20 / 69 | 33; 97, 83 |
| With `SCHED_BATCH` | 10.6 | 10.4 | 13 / 58 | 25; 72, 73 |
| With slices of 0.3 ms | 11.0 | 12.0 | 23 / 88 | 36; 110, 84 |
| Replies wait for the round too | 11.2 | 13.8 | 54 / 182 | 85; 254, 156 |
| 3 threads | 10.5 | 1.0 | 12 / 57 | 25; 85, 87 |
| No spare threads | 10.5 | 4.4 | 13 / 43 | 25; 69, 84 |
| Another run: 2 loops, with spare threads | 10.6 | 7.7 | 14 / 64 | 30; 77, 97 |
| **2 loops, and no spare threads** | 10.5 | 3.2 | **11 / 36** | 21; 66, 76 |

The system shares its cores evenly among threads, so each spare thread takes from the loops, which need half. In the first row, the slowest 2% of the calls spent 65 of their 76 ms before their entry or after its verdict.
[Spare threads had helped](the-tail-at-the-peak.md) when they were added. They still do for a node with three cores of its own: at 160,000/s its p99 was 20 and 25 ms with them, and 24 and 29 without. So such a node keeps them.

**Half of the callers' tail was the load's.** Ten processes with two cores each ran on 14 cores, while 5.5 more threads waited and 6 cores were idle. We suppose that the system puts both threads of a process on one core.
These are runs of 9 s at 175,000/s, with three loops. The figures are those of their last 6 s.

| Load processes | The load: running, and waiting | Inside the node: p50 / p99 | The caller's p50 | The caller's p99 in each second |
|--:|--:|--:|--:|--:|
| 10 | 14.3, 5.4 | 13 to 16 / 46 | 23 to 29 | 54 to 91 |
| 20 | 18.9, 1.8 | 12 to 13 / 38 | 15 to 16 | 32 to 47 |
| **5** | 14.9, 2.6 | 11 / 26 to 37 | 14 to 15 | 26 to 55 |

So the benchmarks now advise five. That gain is the method's, and the comparison below gives it to 0.6 too.

## Where the time goes now

These are single runs of the trial build with all changes and five load processes, on a VM whose host took 10 to 48 core-seconds from each. Phases are means, in ms.

| Offered | Cores | The caller's p50; p99 | Until its entry is proposed | Until that is applied | Until the reply | The same for the slowest 2% |
|---|--:|--:|--:|--:|--:|--:|
| 130,000/s, seconds 6 to 15 | 9.0 | 7.3; 12 to 32 | 2.1 | 3.0 | 0.5 | 5.2, 6.6 and 2.3 |
| 170,000/s, seconds 11 to 20 | 9.9 | 14; 23 to 49 | 4.7 | 6.3 | 1.6 | 15, 12 and 9 |
| 185,000/s, seconds 11 to 15 | 10.4 | 21; 30 to 91 | 7.5 | 8.1 | 3.6 | 36, 15 and 18 |

The median at 130,000/s was 7.3, 7.4 and 7.2 ms in the three thirds of its run. At 170,000/s for 60 s, each ten seconds had a round of 3.5 to 5 ms, and 11.5 to 13.3 ms inside the node. So no slower mode follows.
That run's p99 was still 202 ms, since four of its seconds had 182 to 373 ms. The nodes' own p99 was 50 and 85 ms in those parts of the run, so we suppose that the load collected its garbage.

In the profile at 160,000/s, the loops fell from 52.4% to 50.8%, and Go's scheduler from 4.8% to 2.5%. The search of the register is gone.

## In turns with 0.6 and Valkey

These are `29e8f0c6`, 0.6 and `valkey-gateway-fleet`, in three turns on tmpfs. Each made its own load, with five processes, or ten for Valkey. No call was wrong, closed or unknown.
The host took 104, 82 and 3 core-seconds from the turns of 0.6 and Valkey together, and 56, 7 and 1 from ours. So compare the third figures above all.

| Load | System | p50, ms | p99, ms | Server µs |
|---|---|--:|--:|--:|
| 160,000/s for 15 s | `29e8f0c6` | 16.8, 11.5, 9.5 | **100**, 44, 35 | 63, 63, 62 |
| | 0.6 | 15.1, 16.8, 13.9 | 42, **60**, 38 | 64, 63, 62 |
| 120,000/s for 15 s | Valkey | 12.7, 9.6, 6.0 | **61**, **62**, 40 | 80, 80, 82 |
| 20,000/s from 12,000 clients, for 5 s | `29e8f0c6` | 2.8, 2.7, 2.7 | 4.9, 4.7, 4.7 | 346, 338, 332 |
| | 0.6 | 2.7, 2.7, 2.6 | 4.4, 4.5, 4.3 | 370, 365, 357 |

No system held its rate three times, so none of these counts. In the quiet turn both builds held 1.33 times Valkey's rate, and we tried no higher rate in turns.
**So the rise from 130,000/s is the load's five processes, and not the servers.** A commit costs what it did in 0.6: the savings went into shorter rounds, and undid the search of the register.
At 20,000/s a commit costs 7% less, and p99 is 0.2 to 0.5 ms higher. We suppose that both come from the loop that went.

## What stands in the way

On other VMs, Valkey held 120,000/s for 10 s with a p99 of 34 ms. It missed 130,000/s with 67 ms, with five load processes and with ten. So 1.5 times its rate is 180,000/s, and twice is 240,000.

1. **Processor time.** A commit takes 58 to 61 µs near the peak, and the tail passes 50 ms at about 10.2 of 12 cores. So 180,000/s needs 55 µs, and 240,000/s needs 42.
   Sending replies, the logs' pages, and hashing and encrypting take 17 µs between them, which no layout changes. Of the rest, no step that we could drop has 1 µs.
   We did not build one core that keeps a call from its socket to its shard, or visits that outlast their calls. Prefetching what passes between cores gained nothing, and all of a visit's opening and closing is 2.3 µs.
2. **A burst's first second.** The rounds take a second or two to grow, the heaps are new, and each client is looked up once. At 185,000/s that left a queue of 300 ms, which took 6 s to clear.
3. **The load.** At 130,000/s the callers' p99 was 12 to 19 ms in about half of the seconds, and 25 to 33 in the others, while it stayed at 13 to 15 inside the nodes.
   That is about how often a load process rewrites the log of intents that its 12,000 clients share. We did not prove that this is the cause.

With two loops, saturation may be a few percent lower, as [it was before](socket-to-log.md#what-each-change-gains). We did not compare that. Nor did we run the new rule on separate machines.
