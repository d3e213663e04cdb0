# Earlier releases on up to 48 nodes

These runs came before release 0.4's anchors, commit path and failover. [The sizing](../docs/scale.md#sizing) rests on them, and that page says how the machines were.
The load is the [standard one](../benchmarks/README.md#method), from machines of its own, with default settings. Each node leads one shard. [Another entry](separate-machines.md) traces the slowest commits.

## Adding nodes

Each figure is the p99 of one run of 60 s, in ms. Anchors have one core. A rate counts if p99 is under 50 ms in three runs of three, and **no rate below was shown to.**

| Nodes | Anchors | Commits/s, and each run's p99 | Goal |
|---|--:|---|---|
| 3 of 4 cores | 3 | 20,000: 34. 40,000: 38, 36. 60,000: 44, 49, 54, 62, 66, 84, 92, 96, 222. | 60,000/s: **missed** |
| 3 of 3 cores | 3 | 30,000: 48, 74. 45,000: 85, 94, 130. 60,000: 205. | |
| 12 of 3 cores | 3 | 80,000: 61, 92. 110,000: 56, 57, 61, 82. 140,000: 89. 175,000: 73. | |
| 48 of 3 cores | 12 | 400,000: 87. 550,000: 81. 700,000: 1,071. | 700,000/s: **missed** |

Every one of these rates was carried, with a p50 of 13 to 35 ms. In runs of 15 s, three nodes of 4 cores saturated at 128,000/s, and 12 nodes at 288,000. The 48 had 240,000 objects.

**The misses follow the machines whose hosts took their time.** In the four worst runs at 60,000/s, a load machine lost a sixth to a third of its time. In the worst, the other two saw 49 and 54 ms.
Of 48 nodes, one or two were always starved in that way, and one node is 2% of the commits. At 700,000/s such a node gave up its shard, and its neighbour could not carry two.

On one machine, 24 nodes with 96 shards on 12 cores carry 20,000/s from 12,000 clients. Their p99 was 61 and 79 ms, in runs of 8 s beside other work, so that goal is **missed** too.

```sh
benchmarks/scale/topology.sh hosts 'rotate_every = "5s"' > topology.toml     # then deploy it
benchmarks/scale/curve.sh admin.toml 1/12 START 75 results "400000 550000" --connections 12 --objects 240000     # 2/12 on the next machine...
benchmarks/scale/curve.sh merge results
NODES=24 SHARDS=96 CLIENTS=12000 benchmarks/ledgerlock.sh 20000 --fleet     # on one machine
```

## A node fails

Three nodes of 4 cores, with about 256 connections. Each fault lasts 3 s, and the next comes 14 s after it began. These are the slowest calls, in one run at each rate. The goal is 1 s.

| Commits/s | Killed | Paused | Cut off | Loses power | |
|--:|--:|--:|--:|--:|---|
| 20,000 | 0.69 s | 0.65 s | 0.61 s | 0.71 s | Met |
| 60,000 | 1.4 s | 8.2 s | 14.6 s | 7.3 s | **Missed** |
| 90,000 | 7.9 s | 10.0 s | 9.7 s | 10.2 s | **Missed** |

At the higher rates, two nodes have little or no time to spare for the calls that have piled up. At 60,000/s the paused node also fell behind a leader's log, and had not caught up when the next was cut off.

## 50 million records

Three nodes of 4 cores took 20,000 commits/s for 42 minutes, with a contents retention of 60 s.

| | Goal | Measured |
|---|---|---|
| p99 of each minute | < 50 ms | 28 to 47 ms |
| A node's memory | Flat | 0.85 to 0.97 GiB |
| Disk for a commit, contents aside | ≤ 200 B | 183 to 188 B |
| A killed node's restart, with no load | ≤ 10 s | 0.8 s |

## 600,000 appliances

This is worked out from the sizing, and was not run. At the same rate for each appliance, bursts are 200,000 commits/s.
That takes about 45 nodes of 8 cores, and four sets of anchors. Each node has 13,000 connections, in 400 MiB.

What breaks first, in order:

1. **Disk.** A day at that rate leaves 220 GB of records on each node, and 1.4 TB of contents. Both retentions are needed.
2. **The others' latency in a storm.** 120,000 clients that reconnect at once are 330 for each core. Expect everyone else to wait a second or more meanwhile.
3. **Repair.** A wiped node copies 100 to 200 MB/s, so 220 GB take 18 to 37 minutes, in which its shards have no replica to spare.

Heartbeats and anchor writes don't grow with the cluster. The control group's leader asks each node less often as there are more, down to every 3.6 s.
A rotation and a status each cost one node a message for each shard. Give the control group's nodes more than one core.
