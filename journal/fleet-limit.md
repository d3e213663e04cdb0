# The limit of a fleet's commits

The goals were a fleet of 60,000 at 130,000 commits/s and 65 µs, with p99 under 50 ms; p50 5 ms and p99 10 at 20,000/s; and 200,000/s over few connections. The first attempt, which the first three sections describe, met none. [The second](#the-second-attempt) follows them.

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

Two trials that are not in the tree are commits `df1cc146`, in which only the log waits for a long round, and `23184c3c`, which gives the heap more room.

## The second attempt

Hosts differ by more than most changes gain. So a trial build took its switches from a file, in phases of one second that took turns, or gave a switch to every second node.
It also noted each collection, checkpoint, rotation, and each sync, turn or client's save over 12 ms, beside the slowest tenths of a second. The builds are commits `695ed978` and `16835f6f`, with their plans in `trials/`.

### Why one run in three was spoiled

| Cause | Evidence | Cure |
|---|---|---|
| A new virtual machine's host backs each page at its first use. | The spoiled run had nearly always been a machine's first, for Valkey too. Touching 96 GiB from 24 processes took 29 s, or 14 ms for each 2 MiB. One machine's first two runs lost 0.6 and 0.4 of the servers' cores to the host, and later ones 0.02 at most. After touching, another's first lost 0.04. | `run.sh` first touches the memory, for all systems alike. |
| A burst begins with collections. | With the memory touched, 130,000 to 165,000/s on a slow host still began with a backlog of 370 to 410 ms. A node's heap is then mostly connections, and doubles within a second. So all nodes mark them together, for about 0.3 s of CPU each, just when most clients need new keys. | A busy node gets 48 KiB of room for each connection, up to 700 MiB. On a third host, the two runs at 140,000/s that lost little time to it began with 60 and 140 ms. We have no clean pair. It costs about 280 MiB a node. |
| The host takes time away. | It took 1.4 to 2.4 of the 12 cores for minutes. 140,000/s then gave 85,000 to 121,000, and 20,000/s had p50 15 ms. | None |
| The disk's burst runs out. | 200,000/s ran at p99 30 ms, and stalled for over a second with a third of the cores idle, after runs with no pause between them. | The pauses of `run.sh`. More needs fewer bytes. |

The first cause had probably hidden the gain of more room, and was blamed on huge pages.

### At 20,000/s

Most of the excess was in the client, where we had not looked. A row has the medians of its phases, and each block is one run.

| Change | p50; p99, ms | µs | |
|---|--:|--:|---|
| None | 5.89; 12.3 | 290 | |
| The client gathers intents for a millisecond only when hundreds are under way, in place of 16 | 5.05; 8.2 | 293 | **Kept**, from 128 |
| The load sleeps on a timer of the kernel, for at least 0.2 ms. Go's own woke it up to 1 ms late. | 5.47; 9.8 | 291 | **Kept.** It corrects the measurement, for peers too, and speeds up nothing. |
| A server writes a short frame itself, and starts no goroutine | 5.79; 11.5 | 302 | |
| A client does so | 5.89; 10.9 | 313 | |
| Anchors write with `O_DIRECT`; and `O_DSYNC` | 5.95, 5.79; 10.6, 10.2 | 294, 293 | |
| Records go to all three anchors | 5.70; 10.2 | 317 | |
| Four uncommitted entries | 5.76; 10.6 | 330 | |
| The first four changes together | 4.77; 7.8 | 317 | |
| Another run with those four, and huge pages | 4.38; 7.8 | 298 | |
| That, with `O_DIRECT` and `O_DSYNC`; all anchors; three entries; no round for slow writes | 4.22, 4.17, 4.22, 4.25 | 298, 314, 310, 299 | |

Whole runs still had p99 9.9 and 10.4. Every one of their slowest tenths of a second had a client's save of 20 to 45 ms, which only 14 to 20% of all tenths had. Collections, checkpoints and rotations, which we had [blamed](tail-of-the-commit.md), stood out far less.
The state directory was rewriting its 15,000 heads in the foreground, whenever fewer than 16 intents happened to be under way. It now does that in the background if it has many heads.

### Near the peak

| Change | By itself | |
|---|---|---|
| [Huge pages](huge-pages.md) | 4.3 µs of 72 | **Kept** |
| Entries of up to 512 KiB, in place of 192 | 1.4 µs at 140,000/s, 1.8 at saturation, and 1.2 at 200,000/s over few connections. p50 rose by 1 to 3 ms, and p99 did not. | **Kept** |
| `GOGC=300` on every second node | 3 µs, for 700 MiB a node | The smaller room above |
| Rounds of 3, 5 and 8 ms, at 130,000/s | 71.6, 65.8 and 61.4 µs, with p50 14, 18 and 22 ms. Each had only 3 s. | |
| Rounds of 5, 8 and 11 ms, at 140,000/s with 470 B | 67.4, 65.3 and 64.6 µs, with p99 34, 44 and 47 ms | Commit `8c0b59cd` lengthens a fleet's rounds. 2 µs is not worth 10 ms. |
| Rounds of 8 ms, but reading or syncing each 4 | 65.9 µs, with p99 35 and 36. So the gain is in fewer entries. | |
| Proposing without a round | 4 to 8 µs more | |
| Three loops and six threads | 71.1 against 67.5 µs, and the same p99 | |
| Three threads | A collection takes one of them, and was in 87% of the slowest tenths, against 17% of all. | |
| Senders write short frames themselves | 0.3 µs. With 96 shards on 24 nodes, 7 µs of 304, and 2 ms of p99. | Commit `9d94197e`. It is a second way to write, for little. |
| Sockets start with CUBIC, since one that began with BBR stays paced | Nothing that we could measure | |
| On 24 nodes, rounds of 12 ms in place of 14 | p99 28.3 against 30.2 ms, for 15 µs | |
| There, rounds of 10 ms with the sync after 3 | On a noisy host, 31.5 against 36.6 ms, for 31 µs | **Kept** |

### The roofline, part by part

This is one node's profile with huge pages, on a busy machine, with batches of the peak's size. The anchors and the notices are as at 130,000/s.

| Part | µs a commit | What bounds it |
|---|--:|---|
| The kernel: a send 16, a receive 3, epoll 1.3 | 20.3 | Cold sockets. About half of the send is the client's receiving, on loopback. |
| Notices of a rotation each 5 s | 1 | A packet for each client |
| Clients' TLS, and loading their state | 3.8 | Memory's latency |
| Opening the seal, and the binding | 5.4 | Two hashes and a decryption of the contents, and four short MACs |
| Decoding, rights, quotas and the reply | 7.8 | No step has 0.9. |
| Signing | 0.9 | |
| Raft, and two followers' TLS and TCP | 6.7 | Four passes of AES over 1.35 kB are 1.2. |
| The log and the anchors | 5 | A sync in each round |
| Applying, three times | 4.6 | |
| Checkpoints and Pebble, three times | 3.2 | |
| The collector and the scheduler | 5 | |
| **All** | **64** | |

p99 passes 50 ms at about 9.8 of 12 cores, which is 150,000/s at 65 µs. Twice Valkey would need about 45 µs, and the first four rows alone are 30. So we did not build these:

| Idea | The most that it could gain |
|---|---|
| Batching the sockets' system calls with io_uring | Entering the calls and finding their files take about 2 µs. The rest is TCP's own work. |
| Opening seals off the loop | No processor time. A third loop did not lower p99 either. |
| Followers that apply and store nothing until they must | 5 µs, which a failover would have to make up. |
| Overlapping an anchor's saves | About 0.4 ms at 20,000/s (estimate), for a third file and more syncs |

### The result

On one quiet host, trial builds with huge pages on some or all nodes held 130,000/s in five runs of five, of 10 or 15 s, with p99 37 to 44 ms at 67.5 to 71 µs. Each had other switches.
`e9c57354` then met a starved host, so these runs neither confirm that nor rule out a regression. Cells have p50 and p99 in ms, and µs a commit. No answer was wrong.

| Runs of 15 s | Turn 1 | Turn 2 | Turn 3 |
|---|--:|--:|--:|
| Core-seconds that the host took from the next five rows, in about 235 s | 166 | 296 | 134 |
| A fleet at 130,000/s | 182; 788; 66 | 1,860; 3,355; 81 | 47; 3,523; 74 |
| At 115,000/s | 50; 1,052; 80 | 47; 1,955; 76 | 21; 757; 75 |
| At 20,000/s | 4.75; 9.6; 298 | 4.61; 9.4; 297 | 6.87; 14.8; 298 |
| 200,000/s over few connections | 353; 3,256; 38 | 18; 1,436; 39 | 2,312; 2,972; 42 |
| 130,000/s of text for 60 s: p99; µs | 135; 44 | 116; 43 | 182; 41 |
| Core-seconds taken from the rest, in about 150 s | 995 | 298 | 3 |
| `a6a137e1`: a fleet at 20,000/s, at 130,000/s, and 200,000/s over few connections | 30; 71; 201 | 1,176; 3,488; 84 | 19; 224; 40 |
| `valkey-fleet` at 120,000, 110,000 and 100,000/s | 1,633; 3,373; 83 | 72; 620; 82 | 25; 191; 84 |
| `valkey-gateway-fleet` at 130,000, 120,000 and 110,000/s | 3,031; 3,518; 80 | 55; 1,333; 75 | 16; 35; 81 |
| `valkey` at 200,000/s | 2,304; 3,226; 31 | 20; 50; 35 | 17; 1,318; 30 |
| 96 shards on 24 nodes, for 10 s | 20; 41; 362 | 38; 140; 372 | 16; 29.6; 322 |

The next step is to repeat them on a quiet host. The text's tail was alike in all three turns, so it may be our own, and has not been traced.

## Once more, on a quieter host

These runs are of `98004ff4`, with no wrong answer. Valkey was to run in turns with them, but our filter dropped its result, since a comparison of one point logged no line for it.

| Core-seconds stolen | 130,000/s: p50 and p99 in ms, and µs | 20,000/s: p50 and p99 in ms |
|--:|---|---|
| 13.5 | 24.2, 52.8, 73.6 | 5.24, 10.38 |
| 1.0 | 20.8, 49.0, 71.2 | 4.57, 8.98 |
| 1.7 | 20.7, 47.9, 71.5 | 5.06, 10.26 |

So the seconds of the starved runs did not come back, and both goals are missed by a few percent. [Shorter waits](shorter-waits.md) followed.
