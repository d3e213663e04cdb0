# Raft's loop reads no disk

**The member applies an entry itself until a request may need the disk. Another task then finishes that entry, and reads ahead in parallel if the disk proves slow.**

## The problem

After a power cut amid a repair, a split and a backup, callers of the first release waited 29 to 58 s. A node that the quorum needed was reading a cold store in its Raft loop.

A new commit on the head needs only memory. But a power cut leaves thousands of callers in doubt, and each retry or `Resolve` looks up an old record, on every replica.
The loop made those reads one after another, and meanwhile sent no acknowledgement and no heartbeat.

No check saw it. Simulated reads took no time, and the fault runs kill processes but leave the page cache warm.
On our machine, whose cold reads are quick, `benchmarks/background.sh` got only 2.2 s with one node cut, and 3.8 s with all five. So we gave the simulated disk a read time, and reproduced it there.

## The audit

| What could hold up the loop | Now |
|---|---|
| The record of a retried, resolved or looked-up ID | Off the loop |
| The receipts between an object's head and an older one that the client has seen, up to 16 | Off the loop |
| An object that is not in memory, in a store of over a million | Off the loop |
| Unwrapping and rewrapping keys, saving a halt's evidence, and all of the control group, which reads its store and marks the data directory | Off the loop |
| `Store.Value` read the disk under the lock that every commit needs. A read of old contents was enough. | It lets go first. |
| Collection waits for readers with a write lock, which then held up look-ups behind a copy's read. | Look-ups don't take that lock. |
| On an event loop, which also reads other nodes' calls: the ID of a commit from the future, over its quota, or on a full shard | One of the disk's readers admits it. |
| Freezing a checkpoint copies the changed heads, and the first look-up files a table's IDs. | Left. Both are in memory, and bounded by a checkpoint. |
| A peer's Raft reader | It only decodes and queues. |

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Always apply in another task | Two more wake-ups in every round, also for the idle commit. Cold reads would still come one after another. |
| Prefetch at admission | Only the leader admits. A follower and a replay after a restart would stay cold. |
| Scan each entry before applying it | It decodes every request twice, and misses a retry whose first try is in the same entry. |
| Prefetch, and then apply in the loop | A wrong guess, or an eviction, puts the read back in the loop. A warm store pays for each look-up twice. |
| **Hand over the rest of the entry** | It costs each request one more look in memory, and an entry with a retry one goroutine. |

The task times each request. After one of over 250 µs it makes the reads of all waiting requests, 32 at a time, and then goes on. A warm store never gets there.

| Simulated: 100 old IDs at once | Before | After |
|---|---|---|
| A follower that the quorum needs takes 100 ms a read | No commit in the next 2 s | No commit takes over 50 ms |
| All nodes take 20 ms a read | 0.7 to 1.6 s, and once an election | About 50 ms |

On real processes, the longest wait after all five nodes were cut fell from 3.8 to 2.1 s, of which they were down for 1.1 and 0.7 s.
Those are single runs on a shared machine, and the second also had [the share for background work](background-work.md).

## What a blocked loop had done for us

Each of these needed a replacement.

- **A leader with a hung disk fell silent, and was replaced.** It would now lead for ever. So a read that stands still counts as a stuck write does, and it hands over.
- **A follower that had acknowledged had nearly applied.** Now it may be far behind, and would keep callers waiting as the new leader. It says so in its answer to a heartbeat.
- **It bounded the follower's memory.** A follower now declines entries once three checkpoints' worth wait.
- **No checkpoint began within an entry.** One that did would claim the whole entry, and a restart would skip the rest. That is the one new safety rule.

## What went wrong on the way

- The first tests passed without the fix. The scrub, which starts 3 s after a node, had warmed the whole small store.
- A store holds locks while it reads, so a simulated task can't be suspended there. It runs ahead of the world instead, and pays at its next wait.
  Its answers therefore leave too early, and a test that timed them passed with the prefetch removed. It now counts the reads that begin together.
