# The cluster states the gap and the depth

**Problem.** A client that meets silence can't tell a dead node from a crowd. Quick tries give a quick failover, but in a fleet that is too large for its cluster they are the overload: 12,000 clients on one core made 21 to 45 calls for each commit. So the cluster says what it can afford, and [the client's bucket](one-bucket.md) obeys.

**Decision.** The control group's leader records three facts in the map: the register's live names, the nodes' cores, and the lowest `packets_per_second` of any node. Every node works out the gap and the depth from those (`pb/capacity.go`), and an event loop does so once for each map.

| Clients | Cores | Packets a second | Gap | Depth |
|---|---|---|---|---|
| 60,000 | 12 | | 1.4 s | 1 |
| 60,000 | 12 | 1,000,000 | 1.4 s | 3 |
| 120,000 | 12 | | 2.8 s | 0 |
| 12,000 | 1 | | 3.4 s | 0 |
| 8,000 | 2 | 10,000 | 3.2 s | 0 |

At first the depth went by the cores alone. [The bucket's trials](one-bucket.md) on a narrow network then lowered it to 1, for a fleet of over 200 whose network has no stated rate.

The 3,500 tries a second for each core are the figure with which the prototype of the bucket ended the collapse of starved nodes. They are a constant of this code on today's processors, and are not measured at run time.
With three real nodes on one core, `bench --fleet` of 12,000 found a gap of 3.3 s and no depth at the end of its set-up. The names had last been recorded within 3% of the end.

| Option | Why not |
|---|---|
| Each node multiplies its own cores by the number of nodes | Nodes on one machine would count it several times, and unequal nodes would disagree, so a client that moved would save its ticket again. |
| Count the clients that call | That changes by the hour, and is lowest during an outage, just before the crowd returns. |
| Follow the processors that a node has now, or its idle time | Clients that are silent can't hear a change, and those are the ones that matter. A node sizes its loops at its start too. |
| Record the capacity of every cluster | Each first start would make a new map, which can turn back an admin's first change. A small fleet gets the same answer without. |
| The setting in the map, with a command | A line in `machine.toml` needs no new command, and reaches the map by the same report. It costs a restart of one node. |

**Limits.** Processes that share a name count once, so such a fleet needs a lower `packets_per_second` than its network has. Virtual machines that were cloned with their memory share a boot ID, and count as one. Nothing is recorded while a node of 0.6 answers.

**Cost.** Each reply by datagram grows by 7 bytes. The leader scans the register once a minute, and whenever it has grown by 1%.
