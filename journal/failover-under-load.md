# Failover under load

## The problem

At 70% of the peak, a node that was away for 3 s made calls wait 3 to 15 s. The election was only 0.55 s of that. The rest had three causes:

1. One survivor often won all of the failed node's shards.
2. A node that woke from a pause passed on thousands of requests that had been answered elsewhere. Every replica walked up to 16 receipts for each.
3. The node was behind what its leaders kept in memory, so it left its groups, and copied stores from the busy survivors.

## What was built

| Part | How | What was rejected |
|---|---|---|
| A deputy for each group (`replica/election_deputy.go`) | It is worked out from the map, so that one node's groups are dealt out evenly. It campaigns after 11 ticks, in place of 10 to 19. If a member with a longer log wins, that hands over at once. | Holding the other followers back. That slows the election whenever the deputy is dead or behind. |
| Catching up from the segments (`replica/history.go`, `catchup.go`) | A member remembers where it wrote each entry. Raft gets no old entry until a goroutine has read it back, so it never waits for the disk. | Keeping more in memory, which was the fix before: up to 384 MiB, or under 3 s of this load. It is deleted. |
| Nothing stale after a pause (`nodeenv/standstill.go`) | For half a time-out after its process has stood still, a node answers "busy". | Dropping the requests of closed connections. The close may wait behind a full socket, or at a proxy. |
| Nothing stale after a partition (`transport/abort.go`) | That node has not stood still. So whoever gives up a silent connection resets it, and the kernel sends nothing again. | |
| A cheap duplicate (`ledger/evidence.go`) | The ID's own receipt shows that the seen head is its parent, so there is no walk. The answer is the same, so it needs no feature level. | |

An entry that is read back is checked. A checksum of its header is kept in memory, and the header has each request's own, so the usual path computes no second checksum of the contents.

## Measurements

These are single runs on a quiet machine: three nodes on 12 shared cores, 84 clients, 140,000 commits a second, and data on tmpfs. The host stole time in the runs with three shards.
Each cell is the slowest call, in seconds.

| | Shards | Killed | Paused |
|---|--:|--:|--:|
| Before | 3 | 1.00 | 2.31 |
| Deputies, and catching up from the segments | 3 | 0.77 | 1.97 |
| Before | 6 | 0.88 | 1.20 |
| Deputies, and catching up from the segments | 6 | 0.70 | 1.44 |

So those two did little for a pause, where the return was still worse than the absence. The other three parts were not timed one by one.

With all five, at `472fcb6b`: `DATA_DIR=/dev/shm NODES=N benchmarks/failover.sh FAULT RATE --duration 10s --keep --connections 84`.
The rate is 70% of what one run of 3 s reached at saturation. No answer was wrong.

| Nodes | Rate | Killed | Paused | Cut off |
|--:|--:|--:|--:|--:|
| 3 | 118,000/s | 0.58, 0.51, 0.47 | 0.78, 0.83, 0.76 | 0.73, 0.74, 0.80 |
| 12 | 144,000/s | 0.42, 0.48, 0.45 | 0.98, 0.97, 1.01 | 0.98, 1.00, 1.01 |

After a pause or a cut, no second of the return had a p99 above 52 ms. One restart of six reached 80 ms, and one 229.
Another such machine saturated three nodes at 212,000/s, and not 169,000, so that peak may be understated. [A fleet on a real disk](failover-of-a-fleet.md) takes longer.

## What was left as it is

- **One shard for each node.** A node's work can be spread only if it leads two or more. With a core for each of three nodes on a busy machine, six shards took 7 to 15% more processor time than three, and a pause cost the same: 0.97 and 0.98 s.
- **A name's byte budget.** We suspected that it serves a gateway's connections one after another. In a trial with 24 connections that each had a backlog, none was starved.
  With a client's budget in place of an admin's, at 71% of that load's own peak, a pause cost 1.14 s in one run.
- **A second failure before the first node has caught up** [still stalls its shards](bugs/pause-under-load-stalls-calls.md).

## What went wrong

- A follower with a small disk was sent a log many times the size of its store, and filled up. One that is short of space now copies.
- A leader that had just restarted kept no segments for a follower from which it had never heard.
- The simulator found the leader opening segments that its log had deleted. The read failed safely, but now the log is asked first.
- With more handovers, one scripted salvage met a crash in the middle of one, and left out the last commit, whose index no disk had recorded. The successor is now told the commit index before it votes.
- `sim.TestAMoveThatStallsCostsNoRedundancy` failed in 8 of 500 seeds, while the shard kept its leader and its voters. Its client had the paused node in its profile, and waits longer for a handshake than the test allows. Taking that address out only hid [a bug of the client](bugs/refused-dial-lengthens-first-wait.md).
