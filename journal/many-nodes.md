# Many nodes on one machine

**Where a machine has at least two nodes for each core, each runs one thread, and all keep their rounds in step.** The threads are set in `daemon/threads.go`. Keeping in step has since become part of [the one rule for rounds](one-rule-for-rounds.md).

## The problem

24 nodes on 12 cores, with 12,000 clients at 20,000 commits a second, took about 460 µs a commit with 24 shards, and over 500 with 96.
No function stood out in the profile. Applying and admitting were 7%. The rest came with each round: wake-ups 15%, Go's monitor thread 8%, the anchors 13%, the log 7%, Raft's sockets 16%, and the members 14%.

A commit waited for up to a round of 8 ms three times: to be read, to be proposed and to be synced. So longer rounds would have cost three times their length.

## Trials

Each is one run of 5 s on a quiet machine: `NODES=24 SHARDS=96 CLIENTS=12000 PARTS=2 benchmarks/ledgerlock.sh 20000 --fleet`.

| Trial | Shards | p50; p99, ms | µs a commit |
|---|--:|--:|--:|
| Before | 96 | 24.9; 74 | 521 |
| One thread for each node | 96 | 21.5; 42 | 501 |
| One turn: all shards propose as soon as the loop has read, tick together, and share each write to a peer | 96 | 21.1; 42 | 512 |
| One turn, two threads | 96 | 21.1; 45 | 503 |
| One turn, one thread | 96 | 19.5; 34 | 476 |
| That, with rounds of 10 ms | 96 | 21.3; 35 | 442 |
| That, in step, with rounds of up to 8 ms and the sync after 2 | 96 | 18.7; 37 | 461 |
| **That, in step, with rounds of 14 ms and the sync after 4** | 96 | 19.2; 36 | **384** |
| The same with two threads | 96 | 19.6; 38 | 434 |
| Before | 24 | 19.5; 31 | 462 |
| One turn, two threads | 24 | 17.8; 25 | 436 |
| One turn, one thread | 24 | 17.4; 25 | 385 |

On eight nodes with 32 shards, one turn took the writes to peers and anchors from 2.9 a commit to 1.9, and one thread to 1.2. With more threads an idle one sends the first shard's message before the next is ready.

As built, at `472fcb6b`, in three runs on another such machine. That commit also has other work on the commit path, so the whole gain is not this design's.

| Shards | p99, ms | µs a commit |
|--:|--:|--:|
| 24 | 26.5, 27.2, 26.7 | 221, 215, 215 |
| 96 | 29.1, 31.6, 31.3 | 272, 270, 283 |

With 96 shards, the first three seconds of each run had a p99 of 27 or 28 ms, and the last two 31 to 38. We suspect the key rotation, but did not trace it.

## Wrong guesses, and what is left

- We expected placement to matter. A node's shards already share their two followers, so it has five peers, however many shards it has.
- Dormant groups gain nothing here, since no shard is idle: 502 µs without them, and 509 with.
- In the trials, Go's monitor thread slept and woke about four times for each commit, which was half of all context switches.
- At first an added node could be crowded too. Each node counts those in its own folder's map, so when three nodes grew to six on three cores, only the sixth took one thread.
  Under the race detector it then took 100 to 420 ms where its peers took 25 to 63, called itself slow, and led nothing for 90 s, in three runs of three. Now only a node with a cluster's first map is crowded.
- Nodes with a core or more keep their threads and their own rounds. Only their members' ticks now fall together. Keeping separate machines in step would need their clocks to agree within a millisecond or two, and was not tried.

The switches for these trials are in commit `ce7cd531`.
