# Elections wait for their writes

## The problem

With starved nodes and fsyncs of 550 to 800 ms, shards had no leader for 45 s and more. We had blamed the processors, and stretched the time-outs for those. The simulator showed that slow disks or anchors are enough, for two reasons.

- A leader whose write had waited a time-out fell silent, so that a healthy replica would take over. There was none. In the time of 40 writes, two groups went through 14 to 23 terms.
- An election takes the candidate's write, and then a voter's. The candidate timed out during the second, and stood again. With 700 ms disks and a dead leader, nothing was committed in 22 s, and with 2 s disks nothing in 55.

The same stopped a shard with one dead node and one slow one, whose votes and writes the majority needed. No check had more than one kind of disk in a cluster, or any slower than a twenty-fifth of the time-out.

## The options

| Option | Outcome |
|---|---|
| Stretch every time-out by the node's write time | It is the least code. But heartbeats need no write, so a dead leader would be missed for many seconds without need, and a leader's hung disk would excuse itself. |
| Double the time-out after each failed election | It needs no measurement, but takes several elections of two slow writes each to get there, and a partition would leave it long when it heals |
| **Stop the election's clock while its writes are under way** | Chosen. Nodes [report](slow-machines.md) how long their oldest write has waited. With quick disks that is less than a tick, so nothing changes. |

A leader no longer falls silent at all. It hands over if others would do better, and otherwise goes on. It refuses calls only once a write is far later than the last one was, so that callers learn of a hung cluster.
The status and a node's readiness allow for slow writes in the same way.

## Measurements

In the simulator, with 30 schedules each. Times run from the leader's kill until five more commits of two writers, of which about half is the commits themselves.

| Every node has | Before | Median | Worst |
|---|--:|--:|--:|
| Disks of 170 ms | 2 s | 2.3 s | 3 s |
| Disks of 700 ms | None in 22 s | 8.3 s | 12 s |
| Disks and anchors of 700 ms, and a starved processor | None in 43 s | 18 s | 24 s |
| Disks of 2 s | None in 55 s | 28 s | 35 s |

On healthy machines, the next commit after a kill, a pause or a cut took a median of 431 ms before and 432 after, and at worst 455 and 465. After a leader's disk hung, it took 725 and 331.

On real processes on a shared machine, with 700 ms more for every node's fsync at 500 commits/s, no leader changed in 17 s, and commits took 2 to 4 s at p99.

## Wrong guesses

- **The quickest majority's writes are all that an election waits for.** A rival candidate has finished its write, and so looked like a quick voter. Both stood again before the third node had voted, for up to six terms in a row.
  The worst of 30 restarts with 2 s disks and anchors took 198 s, and 85 once every write counted that is about as slow as the node's own.
- **One write that takes six times as long as the followers' last shows a stuck leader.** Slow disks vary that much. Among slow ones, the comparison is now with their slower writes.
- **A slow anchor gets ever more time.** Two answers that came together made it look prompt, which reset that, so it was cut off again and again.

## The stretch stays

We tried to remove [the stretch of time-outs](overload.md) for a starved processor. The simulator's starved nodes pass without it, since their ticks are as late as their messages.
So did three real nodes on one core beside twelve busy loops, under 6,000 clients: no leader changed, at 1,800 commits/s with it and 2,400 without, in one run each.
But it was added for 60,000 clients on five cores, where timers run ahead of thousands of waiting readers, and we have not repeated that. It should go if that run passes without it.

Slow links need it in any case, as the next section shows.

## Slow links

A check on real processes added 200 or 300 ms each way to every link, and a shard committed nothing for 24 s. A sitting leader may cope, since its answers arrive in a steady stream.
But a new one hears nothing for a round trip, and Raft deposes it after one time-out. With longer trips, a candidate gives up before its votes come.
Our checks had slowed the disks of all machines, but the network of only one.

| Option | Outcome |
|---|---|
| Delay a new leader's first check of its quorum | It leaves the votes, the pings between nodes and the copies, which all wait for a round trip too |
| Tell operators to raise `election_timeout` | That suits distance, but not links that turn slow. It also slows every failover. |
| **Stretch the time-out to three round trips** | Chosen. Health reports already measure the trip, and the stretch already reaches Raft and the pings. Unlike a write, a heartbeat does cross the link, so a dead leader can't be told from a live one much sooner. |

The trip is that to a majority of each of a node's groups, so a distant peer changes nothing until it is needed. It must show in six intervals, so a pause or a healed partition doesn't count. Below 100 ms, nothing changes.
The stretch ends at 16 time-outs, or 4.8 s by default. Round trips above 2 s were not tried, and need a longer `election_timeout`.

In the simulator, with 20 schedules each. Times are the median and the worst until five more commits of two writers, and include new connections. Before, the one schedule that we ran committed nothing in 60 round trips in any of these cases.

| Round trip | Leader killed | Power cut to all nodes | Leader killed after another node was wiped |
|---|--:|--:|--:|
| 400 ms | 9 and 13 s | 9 and 11 s | 7 and 13 s |
| 600 ms | 9 and 19 s | 13 and 14 s | 12 and 31 s |
| 2 s | 40 and 104 s | 50 and 55 s | 36 and 102 s |

On healthy links, the next commit after a kill took a median of 391 ms and at worst 540 in 30 schedules, both before and after.

- **A copy had its own fixed time-out,** so at 2 s a wiped node never came back. It now follows the stretch.
- **We expected links to be closed as silent before their trip could be measured,** and gave each as much more time as its dial had taken. That gained nothing, even with staggered restarts, so it went. Enough reports get through.
- **Links that turn slow at once still cost an election or two,** since the silence comes before the measurement.
