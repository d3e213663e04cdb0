# The first release on many machines

These runs were on the same farm as those in [docs/scale.md](../docs/scale.md), before the serving path was rebuilt. [scale-out.md](scale-out.md) says what broke in them.

## Adding nodes

Equal nodes of 3 cores, each leading one shard, and one set of three one-core anchors for each three nodes. Build `e5001e6`, the
[standard load](../benchmarks/README.md#method), 15 s a point. A rate counts if p99 is under 50 ms in three runs of three.

| Nodes | Anchors | Load machines, 3 cores | Commits/s | p99, ms | Of linear | Higher rates, with p99 in ms | Saturated, thousands/s |
|--:|--:|--:|--:|--:|--:|---|--:|
| 3 | 3 | 7 | 20,000 | 35, 48, 37 | | 25,000: 32, 57, 53. 30,000: 35, 109, 55. | 76, 75, 90 |
| 12 | 12 | 7 | 100,000 | 49, 49, 45 | 125% | 130,000: 70, 60, 59 | 365, 333, 346 |
| 48 | 48 | 27 | **280,000** | 47, 44, 43 | **88%** | 350,000: 57. 420,000: 65. | 769, 787, 798 |

The goal of 70% of linear is met, but the limit is a tail, and so is not sharp:

- The three runs of 3 and of 12 nodes were on different machines. Against the best three nodes (30,000/s), 48 reach 58%.
- 12 nodes missed at 70,000/s in two runs (55 and 53 ms), and met the goal at 55,000 and 85,000.
- Three nodes were saturated by only 2 load machines. On 48 the load was probably the limit: that rate and latency come to all of its 30,000 calls in flight.

At 210,000/s on 48 nodes, p99 was 32 to 35 ms. The farm's own meter, outside the machines, then showed a median of 78% of each machine's
cores in use, and 84% on the busiest, which were anchors. The node processes themselves used 35 of their 144 cores.

## 1,000 machines

One [drill](../docs/internals/drills.md) of nine minutes, on build `242efe5`: 60,000 appliances at 20,000 commits/s, with a rotation every minute.

| Machines | Each has |
|---|---|
| 500 nodes | One core. It leads one shard, and is a replica of three. |
| 279 anchors | One core. A set of three serves five or six nodes. |
| 220 for appliances | 273 appliances on one core, each with its own identity, connection and fsynced state directory. Their profiles name eight nodes. 14 of these machines were larger, with the program pinned to one core. |
| An admin | One core |

**Without faults, p99 was 26 ms.** The checker found no violation in the whole history of 12,164,529 versions.
The farm's meter showed a median of 59% of a machine's CPU in use, and 97% on the busiest. The node processes used 101 of their 500 cores, and at most 316 MiB each.

**The drill's last condition was not met.** The cluster must end healthy, and the farm had not yet started the destroyed node's replacement.
Its shards served without it. In a rehearsal on 100 machines, with the same build and a tenth of the load, every step passed, and the replacement was healthy within 7 s of its start.

Latency runs from the start of a call.

| Step | Those hit | Everyone else: p99, and the worst |
|---|---|---|
| No fault, 60 s | | **26 ms**, 0.4 s; p50 12 ms |
| 12,000 appliances are cut off in doubt for 2 minutes, and their connections stay dead | A verdict 5.4 s after the heal, at p99 | 38 ms, 0.8 s |
| Their machines are partitioned for about 40 s | 99% have a verdict within 8.5 s of the first. The farm took 31 s to finish the heal. | 38 ms, 0.6 s |
| A rotation | The admin hears in 3.8 s that the old key is retired; no closure | 38 ms, 0.2 s |
| An emergency rotation | 2.9 s; 534 closures | 41 ms, 0.7 s |
| 1,200 appliances lose their intent | They know what committed in 280 ms, at p99; one fence advance each | 32 ms, 0.3 s |
| 1,200 others go back to disks that are 3 minutes old | 323 ms | 33 ms, 0.2 s |
| 120 are cloned | | 31 ms, 0.2 s |
| 13 nodes and an anchor go back to such disks | Healthy within 18 s of their start. One was the control group's leader: see below. | 44 ms, 10.7 s |
| Every replica of one shard goes back | It refuses for all 25 s. Its callers have their verdicts 2.3 s after the good disks start. | 40 ms, 12.8 s: two shards had two replicas there |
| 13 nodes lose power for 3 s | Back between two statuses, which were 6 s apart | 52 ms, 2.2 s |
| A node is destroyed | | 34 ms, 0.8 s |

Two things were slow:

- **The storm misses its goal of 2 s.** The appliances share cores, and their count on each matters: on 100 machines it took 1.9 s with 200 to a core, and 3.4 s with 300.
  The farm's network also delays the first packet to a machine that has not been used for 30 s, once there are over 256. We did not separate the two.
- **A new leader of the control group overloaded its one core**, by dialing all 500 nodes. For 40 s its writes stalled now and then, for up to 1.4 s, and so did its three shards.
  Since that build it sends keys to 16 shards at a time, which has not been run at this size. Give the control group's nodes more than one core.
