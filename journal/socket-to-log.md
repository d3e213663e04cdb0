# From the socket to the log, and back

**Twice Valkey is still missed.** A commit takes about 60 µs of server CPU, a quarter less than Valkey's, and 12 cores saturate at about 190,000/s. The calls that took 200 ms are gone.
No part of a commit is large, so we found nothing that gains a third.

## Method

The figures are from fresh VMs with 32 AMD EPYC cores, called A, B and C below. Only those of one VM can be compared. The data was on tmpfs, unless a row says otherwise.
A point is `benchmarks/ledgerlock.sh RATE --fleet --keep --series`, with 60,000 clients and the servers on 12 cores. Points on A and B lasted 8 s or less, and are single runs.
Every head was checked, and no answer was wrong. The phases come from a throwaway patch that stamped one call in 32.

## Two regressions against 0.5

**The worst call of every run took over 200 ms.** We first suspected full sockets, or a first time-out without a measured round trip.
But the filter of replays was a Bloom filter, which took one new datagram in 2,200 for a replay at its design load, and a few in 100,000 below it. Each such call waited for its client's probe, after 200 ms.

| Option | Why not, or why |
|---|---|
| Answer a suspected replay with "send a fresh copy" | Replays would get replies, and a network's own duplicates would draw copies. |
| Buckets of 32-bit fingerprints | One false match in a few million is still one in every third run. |
| Go's map | About 28 bytes for each request, by our estimate |
| **256 small hash tables, with 60 bits of a keyed hash and a bit for each part** | 11 to 21 bytes for each request, where the Bloom filter had 8 at its design load. A quiet node needs less than before. A full table sends calls to TLS, as a name over its share is sent. |

On VM A the worst call at 20,000/s then took 28 ms, and 29 ms with `--tls-only`. We did not count the drops before the change.

**A commit cost 10 to 14% more below the peak.** That is not the datagrams' doing. At 20,000/s on VM A it took 371 µs by datagram and 373 µs with `--tls-only`, with a median of 2.7 and 2.6 ms.
That leaves [the rule for rounds](one-rule-for-rounds.md), which spends idle cores on a shorter wait.

## What each change gains

Runs of one build differ by 2 to 3 µs, so most of these are shares of a profile, and not differences between runs.

| Change | Gain by itself |
|---|---|
| A request's datagrams pass through the system as one (`UDP_SEGMENT` and `UDP_GRO`), and their ticket is opened once | With the new filter, 64.6 to 59.5 µs at 170,000/s on VM A, and 17.2 to 15.7 cores of load. The earlier build fell behind, and ran first, with 14 core-seconds stolen from the pair. In profiles, receiving fell from 4.9% of the time, without page faults, to 3.1%. |
| The generated decoder reuses a commit's wraps again | 0.8% of a profile. A change of the generator's options had lost that, so a test now counts the allocations. |
| The cluster's time is worked out once in a millisecond | Up to 0.6% |
| A loop loads the visits of 16 replies at once, and finds them by a 64-bit key | None that we could measure |
| Three event loops for three or four cores, in place of two | On VM B, offered 190,000/s: 193,400/s against 185,300, with 11.4 busy cores against 11.1. With two loops and three nodes, VM A made 168,000/s, and left 1.5 cores idle. |
| The accounts of names have 64 locks in place of one | Not measured. On a busy machine, that lock was two thirds of the loops' waits for locks. |
| The load compresses only text, as the peers' loads do, and as the library does only when asked | 5.9% of the load's profile |
| Ten load processes of two cores, in place of four of five (`PARTS=10`) | On VM B at 190,000/s: 13.9 cores of load against 16.0, and 57.6 µs against 61.3. `peer --parts` gives a peer the same. |

On loopback the joined datagrams are never cut apart. Over a real network they are, and the node's card or system may or may not join them again, so the node's gain is an upper bound.

## What did not help

All on VM B, offered 190,000/s, with three nodes and three loops. That made 181,400/s at 61.3 µs, and a like run under `perf`, offered 210,000/s, made 191,500/s at 59.8.

| Try | Made | µs | |
|---|--:|--:|---|
| Four nodes in place of three | 193,400 | 59.0 | The spike's gain of 3 to 9 µs from three nodes did not show. |
| Four loops | 188,200 | 60.9 | |
| Each loop locked to a thread | 186,000 | 60.3 | |
| The load without collections | 193,200 | 58.5 | |
| Rounds of up to 1,440 requests in place of 720 | 192,800 | 58.2 | They would add about 4 ms at each of two stages. |

We left these unbuilt, since a profile by lines gave each at most 1%: tables of our own for visits and accounts, one datagram of 1,472 bytes (which a commit of 1 KiB overfills by about 90), AES-GCM for datagrams, and decrypting straight into a call's frame.

## Where the time goes

This is `perf` of the servers' 12 cores on VM A, at 170,000/s with three nodes, after the first change above. The least is [our estimate from the bytes and packets](datagrams.md#where-a-commits-time-goes), for a core that shares nothing.

| The cores were | Share | µs of 60 | The least, µs |
|---|--:|--:|--:|
| Receiving datagrams | 3.1% | 2.2 | 2 |
| Opening them, with the visit, the filter and decoding | 8.3% | 5.9 | 2 |
| Checking rights, the seal and the quota | 13.2% | 9.4 | 2.8 |
| Sending replies, which on loopback includes delivering them and waking the load | 10.0% | 7.1 | 2 |
| Finishing and sealing replies | 3.8% | 2.7 | 1.5 |
| In Raft, and applying on three replicas | 14.0% | 10.0 | 4 |
| Sending and receiving entries | 7.1% | 5.1 | 3 |
| Writing the log | 5.1% | 3.6 | 2 |
| Compacting, signing, anchoring, scheduling and collecting | 19.6% | 14.0 | 2 |
| Idle | 15.8% | | |

So the most that 12 cores could do is 570,000/s, and they do a third of that. The phases of a call are from one node on VM B, at 190,000/s with `PARTS=10`. The servers were 93% busy, and worked off a queue from the start of the run.

| Phase | p50, ms | p99, ms | Mean of the slowest 1%, ms |
|---|--:|--:|--:|
| From the socket to the turn that begins it | 0.1 | 163 | 175 |
| That turn, and the wait for its shard's next entry | 10.0 | 45 | 30 |
| Replication, the syncs and the anchors | 6.3 | 16 | 10 |
| Applying, the wait for its loop, and signing | 6.1 | 42 | 26 |
| All, in the node | 22 | 227 | 242 |
| All, for the caller | 34 | 209 | |

**The last were last because they waited for a place in the window,** while the cores had nothing to spare. The first second is mostly the worst: every client then needs keys, and the heaps are still growing.

## Beside Valkey

This is `932ed83b` on VM C, in turns with `valkey-gateway-fleet`, for 15 s a run, in this order. That VM was slow and uneven, and **no rate held three times for either.** "Stolen" is the core-seconds that the host held back from each pair of runs.

| System | Offered | Load processes | p50, ms | p99, ms | Server µs | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| Ledgerlock, which made 159,200/s | 180,000 | 10 | 1,364 | 2,507 | 70 | 138 |
| Valkey | 120,000 | 10 | 10.7 | 99 | 82 | 13 |
| Ledgerlock | 160,000 | 10 | 24.1 | 122 | 64 | 13 |
| Valkey | 110,000 | 4 | 7.3 | 72 | 87 | 10 |
| Ledgerlock | 150,000 | 10 | 17.8 | 67 | 65 | 10 |
| Ledgerlock | 140,000 | 10 | 14.5 | **30** | 64 | 1 |
| Valkey | 110,000 | 10 | 4.5 | 56 | 90 | 2 |
| Ledgerlock | 140,000 | 10 | 16.5 | 59 | 68 | 2 |

At like tails that is 1.3 to 1.4 times the peer. Valkey's runs had an MTU of 1,500, and ours had loopback's. On VM A, 170,000/s had a p99 of 59 ms.
At 20,000/s on VM C's disk, for 10 s, p50 was 4.4 ms, p99 9.5 and the worst call 30, at 379 µs. That misses 4 and 8 ms. The p99 of single seconds rose from 7 ms to 11 or more every three seconds, which we did not trace.

## Cold commits

12,000 isolated clients saturated 3 server cores, at an MTU of 1,500. All answers came by datagram.

| VM | Seconds | Ledgerlock | Valkey | Ratio |
|---|--:|--:|--:|--:|
| B | 5 | 42,500/s at 70 µs | 10,100/s at 297 µs | 4.2 |
| C | 10 | 38,300/s at 75 µs | 9,900/s at 302 µs | 3.9 |

Each VM's very first run was a cold one too, while its host held cores back, and gave 85 and 92 µs. Five times the peer needs 60 µs for two requests, which is what one warm commit takes.

## An overload

On VM B, 60,000 isolated clients with 1 s of patience had three nodes on 4 cores, at an MTU of 1,500. This is one run.

```sh
NODES=3 SERVER_CPUS=0-3 LOAD_CPUS=4-31 benchmarks/ledgerlock.sh 40000 --fleet --isolated --overload --series --warmup 3s \
    --patience 1s --then 2s=48000,4s=56000,6s=64000,8s=120000,13s=8000 --duration 16s
```

| Offered | Commits in each second | p99 in each second, ms |
|--:|---|---|
| 48,000 | 47,400; 48,700 | 48; 33 |
| 56,000 | 55,100; 56,600 | 62; 58 |
| 64,000 | 63,500; 61,700 | 41; 92 |
| 120,000 | 32,900; 70,700; 67,300; 44,600; 65,000 | Over 1,000 |
| 8,000 | 18,300; 8,700; 8,100 | 1,045; 287; 15 |

The overload's mean of 56,100/s is 117% of the highest rate with p99 under 50 ms, and 88% of the highest that the nodes kept up with. It left 8,332 calls in doubt, and caused no dial.
**The tail was back only in the third second.** We suspect the gates: three loops call back 48,000 clients a second, and up to 60,000 were waiting. We did not try a faster pace.

## What stands in the way

1. **Processor time, in many small parts.** Twice the peer needs about 45 µs. The largest function, `memmove`, has 6% of a profile, and all hashing and encryption together 12%. By lines, the loops' largest has 1.3%.
2. **Memory, more than instructions.** A call touches about 7 kB that another core wrote milliseconds before, and a node's tables miss the cache for each client. In the load, too, the largest lines are first touches of a client's state. We have no hardware counters to prove the share.
3. **The tail needs a sixth to a quarter of the cores idle.** With 10.2 of 12 busy, p99 was 59 ms on VM A. With 8.9 it was 30 ms on VM C.
4. **Loopback charges the servers for the clients' side of each reply.** That is about half of the 7 µs of sending, and the peer pays it too.

The one large saving that is known gives up a promise: two copies and a witness would spare a follower's share of applying, logging and compacting.

