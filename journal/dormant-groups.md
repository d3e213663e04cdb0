# Idle groups lie dormant

**An idle member stops ticking, and its node repeats its heartbeat for it, in one frame for all groups.** The code is `replica/dormant.go`.

## The problem

256 idle shards on three nodes kept 1.3 cores busy. Each of the 768 members woke 33 times a second to tick, and each group sent 67 messages a second.
In the profile the members had 36%, their messages' reads and writes 22%, and Go's scheduler 20%.

## Options

| Option | Why not |
|---|---|
| Longer heartbeats for idle groups | An idle group would fail over later. |
| Quiescence, with a liveness signal between nodes, as in CockroachDB | A node's life says nothing about one replica, whose store may have failed or not opened. Going to sleep is also an agreement, and a lost message must not leave one side asleep for ever. |
| A list of dormant groups in the health report | Those come up to 133 ms apart, which leaves less margin than heartbeats have. |
| **The node repeats each dormant member's own message** | Chosen. |

None of the others was built. A repeated message is a duplicate of one that the member could have sent, so Raft's safety is untouched, and the two sides need no agreement.
A member that is awake takes it as a heartbeat. A dormant one that expects exactly that message has a time stamp updated by the goroutine that reads the link.
The node repeats only while the member's goroutine is blocked in its wait, so every way of failing is silence, as before.

The cost is still linear in the shards, but it is about 8 bytes and a cache miss for each, 17 times a second. A dormant member also wakes every three time-outs for its checkpoints and collection.

## Measurements

`benchmarks/idle.sh 256`, on five cores of a busy virtual machine.

| Step | Cores |
|---|--:|
| Before | 1.27 |
| Dormant groups | 0.40 |
| Without the ticker of Pebble's compaction scheduler, which woke ten times a second in each store | 0.35 |

Those are single runs of 5 s. In three alternating runs of 10 s, the release before took 1.58, 1.20 and 1.45 cores, and that step 0.40, 0.47 and 0.38. It took 0.29 with three shards, and 0.50 with 1,024.
So most of it was the node's own. A disk with over 8 GiB free is now measured four times a second in place of 50. Four runs then took 0.21, 0.21, 0.28 and 0.26.
Over half of what is left is Go's scheduler and its monitor thread, for the node's own timers. Pebble names its scheduler without a ticker "ForTest". It differs only in not noticing a rise in the number of compactions allowed, which is fixed here.

## What went wrong

- A member that is woken by silence has missed ticks. Without those it would fail over half a time-out late, so it gets them, up to seven. More would make a node that was paused campaign at once.
- Ticking Raft at each wake-up for chores would have had a follower campaign after ten of them, since the heartbeats that its node absorbs never reach Raft.

The release before ignores the frame, so no group is dormant until the upgrade is finished. A group also stays awake while it changes its members, or while one of its nodes is slow or short of space.
