# A fleet and its faults on 1,000 machines

## The question

Do the five guarantees hold with 60,000 appliances and 20,000 commits/s on 1,000 separate kernels, disks and clocks?

One machine can't answer that. There, all processes share a clock, a page cache and a loopback that loses nothing, so a partition is a proxy's pause, and a power cut keeps what was never synced.
The only [earlier run of this size](first-release-at-scale.md#1000-machines) was of a build from before the first release, and failed a condition. The anchors have been redesigned since.

The order is: the drill on one machine, then a rehearsal, and then the 1,000.
The rehearsal has the seven nodes that the timetable needs, each with the load that it will have later. It shows whether the scripts make each fault, and whether a node's disk is large enough.

## Choices

| Choice | Why |
|---|---|
| 14 nodes of 8 cores, and 15 anchors of one | They are the advised sizes, and 127 cores. The last drill's one-core nodes stalled. `init` warns of sets of three, so the sets have five. |
| A contents retention of 60 s | Only a volume of 8 GiB loses unsynced writes in a power cut there. With the retention and the saved copies, the fullest node of the rehearsal held 3.4 GiB. |
| The reboot takes a majority of every set | The condition is then simple and strict: no verdict at all until the word. |
| 45 s for each slow fault, in place of 30, and 120 s from `destroy` to `replace` | In the earlier run of this size, each change of the network took the farm 25 to 31 s, and the replacement came too late. We set these before any run. |
| The drill's admin makes the first start | The script had its own loop around `ledgerlock resume`. The new step needs the same. |

## The runs

All are of `aedae87e`, but for the first, which is of the change before it was rebased.

| Run | Machines | Appliances, and commits/s | No fault: p50, p99 in ms | The storm's p99, s | Outcome |
|---|---|---|--:|--:|---|
| One busy machine, 2.5 times as fast, without the faults that need separate ones | 19 processes | 1,000; 300 | 15, 148 | 1.0 | Passed. The host took 58% of the time. |
| The rehearsal | 28 | 30,000; 10,000 | 16, 62 | 4.1 | Passed, with 10,344,223 versions. Three nodes of seven lost 16 to 20% of their time. |
| The drill | 500 | 60,000; 20,000 | 16, **44** | **0.9** | Passed, with 20,507,502 versions |

**The farm refused more than 500 machines,** so each machine of appliances had 128 in place of 62. The servers and the load are those that 1,000 would have had.

We made two false starts on those machines, both by our own mistakes. In the first, the timetable had begun before the command arrived. For the second, we emptied the machines and used the same folders again,
though the order to stop had not reached all of them. One anchor still remembered the first cluster, so its nodes found their disks behind their promises, and several shards refused. The run itself has a new cluster.

## What it showed

- **The storm is the clients' cost.** The rehearsal had 670 appliances in doubt for each client core, and took 4.1 s. With 128 it took 0.9 s, at the same load for each node. Figures from one machine overstate it in the same way.
  We had feared the farm's delay of a first packet. It did not show, perhaps since the dead connections' keep-alives went on.
- **Rotations are the tail.** From second 20 to 274, leaving out the heal, six seconds had a p99 over 90 ms: 69, 129, 189, 249, 255 and 265. Those are exactly the six rotations, at 178 to 232 ms.
  A node tells all its 4,300 connections of the new key at once, which we take to be the cause.
- **Most links between nodes had kept BBR,** which [costs the tail](separate-machines.md). On the one node that we looked at, 16 of 21 busy connections to other nodes had it.
  A link was judged once, by its first round trip, and servers connect while everything else does. A link between servers is now judged every 5 s, by its shortest round trip.
- **A node's own process is a third of its machine's work:** 0.7 to 0.8 cores at 1,430 commits/s, beside 0.6 for the tunnels, and as much in the kernel's threads.
- **Hosts make nodes slow.** Beside the two that we slowed, which said so within 2 s, nodes called their disks slow ten times, at 62 to 82 ms. Six of those came in the last five minutes, whose p99 of 77 to 90 ms did not end with the replacement.
- **Not traced: the slowest call took 15 s** after three nodes were restored. One of them reported damaged contents for 10 s, since its copy had been taken while it deleted segments.
- **Waiting was dear.** In the second false start, the clients of shards without a leader kept each node at two to three cores. The router forwarded every waiting call each 10 ms, only to hear "not the leader".
  After an election time-out, only four calls of a shard now look for its leader at a time. We showed that in the simulator, and took no profile on the machines.

## The rehearsal again

Since that run, anchors pass a follower's answer to its leader, followers catch up from segments, handshakes are paced, and a rotation's notices are spread out.
Do those hold under real power cuts and partitions, and have the rotations and BBR left the tail? Loopback can't show either. The rehearsal's 28 machines can, and give figures to compare with.

At `0196946f` every condition passed, with 10,297,166 versions, and none of the nodes' 129 outgoing connections had BBR. The storm took 3.7 s where it had taken 4.1, and the real partition 3.5 s where it had taken 7.2.
**But without faults p50 was 25 ms and p99 182,** against 16 and 62, and three spells of about 10 s had a p99 near a second or more. These were other machines, whose shortest round trip was 3 ms in place of 1. Half of them lost over 12% of their time, and the worst 47%.
Is it the build or the machines? We kept them, and ran the two builds in turns.

Each run had a new cluster, and measured from 60 to 100 s after the machines were started. All passed. In each, the worst machine lost 50 to 56% of its time.

| Build | p50, ms | p99, ms |
|---|--:|--:|
| `aedae87e` | 22.9, 23.1, 20.9 | 419, 206, 89 |
| `69a0e554` | 21.2, 18.9, 19.6 | 652, 2,313, 125 |

So the machines explain the median, and much of the tail. But **the new build's tail was worse in all three pairs.** In its worst run, p99 was seconds from the start until 75 s after it, and then fell to 64 to 125 ms.
A node that lost half of its time had called itself slow. We guess that its clients now take longer to leave it, since handshakes are paced and it sends signs of life. [That guess was wrong](starved-machines.md), as far as one machine can show.
The noise also hid whether the rotations have left the tail.

## The first report

[thousand-machines.csv](thousand-machines.csv) has each machine's stolen and idle time, from second 20 to 100. The steps have their planned times.
The farm's faults began 1 s later, and the partition, its heal and the destruction took it 8 to 10 s each. The replacement started at second 889.

```
20s measure
    everyone:                    20029 verdicts/s, 0 closed, p50 15.6 ms, p99 44.0 ms, max 308.2 ms
100s save node-1,node-4,node-6,node-14,node-7,node-8,anchor-1
    everyone:                    19960 verdicts/s, 0 closed, p50 17.5 ms, p99 42.7 ms, max 95.3 ms
105s save-appliances
    everyone else:               19485 verdicts/s, 0 closed, p50 16.0 ms, p99 52.9 ms, max 127.2 ms
    their slowest second:        p50 16.6 ms, p99 77.2 ms, max 110.2 ms
115s cut
    everyone else:               16002 verdicts/s, 0 closed, p50 15.5 ms, p99 42.4 ms, max 276.2 ms
    their slowest second:        p50 16.8 ms, p99 191.6 ms, max 276.2 ms
235s heal
    time to a verdict:           11993 in doubt, p50 372.0 ms, p99 882.0 ms, max 1028.0 ms
    everyone else:               15995 verdicts/s, 0 closed, p50 16.0 ms, p99 62.1 ms, max 338.4 ms
    their slowest second:        p50 16.7 ms, p99 193.0 ms, max 338.4 ms
255s rotate
    everyone:                    19968 verdicts/s, 0 closed, p50 16.6 ms, p99 100.2 ms, max 344.2 ms
265s emergency
    everyone:                    20199 verdicts/s, 2237 closed, p50 17.3 ms, p99 114.1 ms, max 308.6 ms
275s lose-intent
    time to learn what committed: 1200 clients, of which 1143 read commits that they had lost, p50 84.2 ms, p99 132.7 ms, max 146.3 ms
    their fences' advances, ever: 1255 in all, at most 2 on one object
    everyone else:               19688 verdicts/s, 0 closed, p50 15.1 ms, p99 31.5 ms, max 119.0 ms
    their slowest second:        p50 15.7 ms, p99 39.1 ms, max 77.1 ms
285s restore-appliances
    time to learn what committed: 1200 clients, of which 1200 read commits that they had lost, p50 126.9 ms, p99 234.8 ms, max 5459.6 ms
    their fences' advances, ever: 2469 in all, at most 3 on one object
    everyone else:               19671 verdicts/s, 0 closed, p50 15.4 ms, p99 38.6 ms, max 136.9 ms
    their slowest second:        p50 15.6 ms, p99 70.8 ms, max 136.9 ms
295s clone-appliances
    everyone else:               20014 verdicts/s, 0 closed, p50 15.5 ms, p99 33.5 ms, max 101.7 ms
    their slowest second:        p50 15.3 ms, p99 43.0 ms, max 101.1 ms
305s restore node-1,node-4,node-6,anchor-1
    everyone:                    20019 verdicts/s, 4 closed, p50 17.8 ms, p99 89.8 ms, max 15272.1 ms
330s restore-shard node-14,node-7,node-8
    shard 14:                    no verdict, 4343 in doubt, p50 2752.0 ms, p99 2809.0 ms, max 2878.0 ms after the next step
    the other shards:            19836 verdicts/s, 0 closed, p50 17.8 ms, p99 227.0 ms, max 7365.5 ms
355s return node-14,node-7,node-8
    everyone:                    20321 verdicts/s, 4007 closed, p50 16.3 ms, p99 2289.4 ms, max 27847.4 ms
385s reboot anchor-1,anchor-11,anchor-12,anchor-13,anchor-2,anchor-3,anchor-6,anchor-7,anchor-8
    everyone:                    no verdict, 60000 in doubt, p50 1143.0 ms, p99 1542.0 ms, max 1751.0 ms after the next step
400s resume
    everyone:                    21349 verdicts/s, 0 closed, p50 17.0 ms, p99 15821.7 ms, max 16540.5 ms
430s partition
    everyone else:               16016 verdicts/s, 0 closed, p50 14.8 ms, p99 43.1 ms, max 222.2 ms
    their slowest second:        p50 16.2 ms, p99 169.6 ms, max 222.2 ms
480s partition-ends
    time to a verdict:           12000 in doubt, p50 6637.0 ms, p99 7104.0 ms, max 7358.0 ms
    everyone else:               15958 verdicts/s, 0 closed, p50 15.7 ms, p99 46.7 ms, max 273.3 ms
    their slowest second:        p50 17.8 ms, p99 190.2 ms, max 273.3 ms
530s power-cut node-2,node-9,node-13
    everyone:                    20013 verdicts/s, 0 closed, p50 16.3 ms, p99 57.7 ms, max 1716.4 ms
570s slow-disk node-1
    the first 3s:                19950 verdicts/s, 0 closed, p50 15.5 ms, p99 55.9 ms, max 442.2 ms
    after that:                  20008 verdicts/s, 0 closed, p50 15.5 ms, p99 46.4 ms, max 340.9 ms
615s slow-ends node-1
    everyone:                    20004 verdicts/s, 0 closed, p50 14.7 ms, p99 41.9 ms, max 112.6 ms
660s slow-network node-2
    the first 3s:                19874 verdicts/s, 0 closed, p50 15.5 ms, p99 372.0 ms, max 897.4 ms
    after that:                  19969 verdicts/s, 0 closed, p50 14.6 ms, p99 45.0 ms, max 154.9 ms
705s slow-ends node-2
    everyone:                    19999 verdicts/s, 0 closed, p50 16.2 ms, p99 60.5 ms, max 422.6 ms
750s destroy node-12
    everyone:                    20000 verdicts/s, 0 closed, p50 17.3 ms, p99 89.5 ms, max 1032.0 ms
870s replace node-12
    everyone:                    20001 verdicts/s, 0 closed, p50 17.2 ms, p99 77.3 ms, max 618.1 ms
20507502 versions that the audit read
60000 objects, 20507502 versions, 20908705 calls, 258642 unknown, 20505238 committed, 12563 closed, 4185 not sent, 128077 answered
Every promise was kept.
```

## The full size, with the new commit path

The question at the top is still open for 1,000 machines, and for the new commit path at any size over 28. This run is of `e186edea`, with the same servers, load and timetable.
It should also say whether the rotations have left the tail, and whether the worse tail of the rehearsal is real.
**The farm again refused more than 500 machines,** so it has 500.

Every condition passed, with 21,316,386 versions. **Without faults p99 was 57 ms, which misses the 50.**

- **The hosts were worse.** Seven of the 14 nodes lost 16 to 25% of their time, and the others at most 6%. Nodes called themselves slow 40 times, against 12 in the first run.
- **One spell made the miss.** From second 22 to 33, p99 was 63 to 161 ms in each second. A node that lost 24% gave up its shard at second 27. From second 39 on, most seconds were under 50.
  That node had been slow at the start too, and had proved healthy since. Eight nodes were slow three times or more. We changed nothing: with half of the nodes starved, a longer probation would only move the shards among those.
- **Scheduled rotations have left the tail.** By the generation's number, they came at about seconds 22, 82, 142 and 202. The first fell in that spell. The seconds around the others had at most 43, 44 and 49 ms, where the first run had about 200.
  An emergency rotation, whose notices are not spread, took its second to 444 ms.
- **The seconds-long tail of the rehearsal did not show.** The first 20 s had 40 to 68 ms. But the fleet had connected 90 s before them, so this does not clear the build.
- **Not traced:** one call took 11 s after three nodes were restored, and one appliance 16 s after the partition. Twice a node was out of everyone's reach for a second or two, at seconds 569 and 665.

[thousand-machines-2.csv](thousand-machines-2.csv) has each machine's stolen time.

```
20s measure
    everyone:                    19988 verdicts/s, 0 closed, p50 17.3 ms, p99 57.4 ms, max 425.1 ms
100s save node-1,node-4,node-6,node-14,node-7,node-8,anchor-1
    everyone:                    19949 verdicts/s, 0 closed, p50 15.9 ms, p99 41.3 ms, max 132.2 ms
105s save-appliances
    everyone else:               19682 verdicts/s, 0 closed, p50 15.7 ms, p99 38.1 ms, max 142.7 ms
    their slowest second:        p50 15.8 ms, p99 45.1 ms, max 128.3 ms
115s cut
    everyone else:               15987 verdicts/s, 0 closed, p50 16.3 ms, p99 47.1 ms, max 455.4 ms
    their slowest second:        p50 18.2 ms, p99 93.7 ms, max 141.7 ms
235s heal
    time to a verdict:           11989 in doubt, p50 437.0 ms, p99 1192.0 ms, max 1755.0 ms
    everyone else:               16073 verdicts/s, 0 closed, p50 19.1 ms, p99 93.6 ms, max 223.7 ms
    their slowest second:        p50 18.7 ms, p99 136.4 ms, max 171.4 ms
255s rotate
    everyone:                    20067 verdicts/s, 5 closed, p50 18.8 ms, p99 93.0 ms, max 344.1 ms
265s emergency
    everyone:                    20263 verdicts/s, 2770 closed, p50 18.6 ms, p99 225.8 ms, max 661.7 ms
275s lose-intent
    time to learn what committed: 1200 clients, of which 1134 read commits that they had lost, p50 114.4 ms, p99 253.5 ms, max 284.4 ms
    their fences' advances, ever: 1229 in all, at most 2 on one object
    everyone else:               19693 verdicts/s, 0 closed, p50 19.2 ms, p99 50.9 ms, max 194.2 ms
    their slowest second:        p50 19.6 ms, p99 72.7 ms, max 149.3 ms
285s restore-appliances
    time to learn what committed: 1200 clients, of which 1200 read commits that they had lost, p50 170.6 ms, p99 343.2 ms, max 5375.6 ms
    their fences' advances, ever: 2440 in all, at most 3 on one object
    everyone else:               19679 verdicts/s, 0 closed, p50 17.6 ms, p99 70.2 ms, max 190.1 ms
    their slowest second:        p50 25.3 ms, p99 115.2 ms, max 190.1 ms
295s clone-appliances
    everyone else:               19912 verdicts/s, 0 closed, p50 15.6 ms, p99 49.9 ms, max 167.3 ms
    their slowest second:        p50 16.0 ms, p99 61.6 ms, max 98.7 ms
305s restore node-1,node-4,node-6,anchor-1
    everyone:                    20010 verdicts/s, 0 closed, p50 18.6 ms, p99 107.8 ms, max 11135.4 ms
330s restore-shard node-14,node-7,node-8
    shard 14:                    no verdict, 4134 in doubt, p50 3047.0 ms, p99 3116.0 ms, max 3132.0 ms after the next step
    the other shards:            19851 verdicts/s, 0 closed, p50 18.1 ms, p99 91.5 ms, max 5292.6 ms
355s return node-14,node-7,node-8
    everyone:                    20197 verdicts/s, 2801 closed, p50 21.0 ms, p99 2994.6 ms, max 28134.4 ms
385s reboot anchor-1,anchor-11,anchor-12,anchor-13,anchor-2,anchor-3,anchor-6,anchor-7,anchor-8
    everyone:                    no verdict, 60000 in doubt, p50 788.0 ms, p99 1200.0 ms, max 1274.0 ms after the next step
400s resume
    everyone:                    21589 verdicts/s, 0 closed, p50 19.8 ms, p99 15460.2 ms, max 16170.5 ms
430s partition
    everyone else:               15979 verdicts/s, 0 closed, p50 17.1 ms, p99 70.9 ms, max 190.2 ms
    their slowest second:        p50 17.3 ms, p99 98.6 ms, max 165.9 ms
480s partition-ends
    time to a verdict:           12000 in doubt, p50 2737.0 ms, p99 4430.0 ms, max 15910.0 ms
    everyone else:               15981 verdicts/s, 0 closed, p50 17.0 ms, p99 69.4 ms, max 190.7 ms
    their slowest second:        p50 16.2 ms, p99 105.1 ms, max 173.3 ms
530s power-cut node-2,node-9,node-13
    everyone:                    19997 verdicts/s, 0 closed, p50 18.5 ms, p99 124.3 ms, max 1746.3 ms
570s slow-disk node-1
    the first 3s:                19857 verdicts/s, 0 closed, p50 18.8 ms, p99 378.7 ms, max 679.2 ms
    after that:                  19997 verdicts/s, 0 closed, p50 22.7 ms, p99 195.9 ms, max 663.6 ms
615s slow-ends node-1
    everyone:                    19968 verdicts/s, 0 closed, p50 22.9 ms, p99 111.1 ms, max 486.1 ms
660s slow-network node-2
    the first 3s:                19679 verdicts/s, 0 closed, p50 26.8 ms, p99 542.0 ms, max 1027.3 ms
    after that:                  20033 verdicts/s, 0 closed, p50 19.3 ms, p99 169.8 ms, max 4014.3 ms
705s slow-ends node-2
    everyone:                    19983 verdicts/s, 0 closed, p50 17.1 ms, p99 112.4 ms, max 573.4 ms
750s destroy node-12
    everyone:                    20030 verdicts/s, 0 closed, p50 20.6 ms, p99 121.5 ms, max 1253.5 ms
870s replace node-12
    everyone:                    19995 verdicts/s, 0 closed, p50 17.3 ms, p99 75.0 ms, max 513.8 ms
21316386 versions that the audit read
60000 objects, 21316386 versions, 21715332 calls, 259564 unknown, 21314087 committed, 11859 closed, 2959 not sent, 126863 answered
Every promise was kept.
```

## With the gate against overload

Since `e186edea`, nodes refuse work when they are overloaded, and clients hold back and dial by new rules. A node whose host starves it may now take itself for overloaded, which no quiet machine can show.
So the question at the top stands again, for `22d14638`. This time we also look at the slowest calls before the machines go back.
**The farm refused more than 500 machines a third time.**

Every condition passed, with 21,585,421 versions. **Without faults p99 was 34 ms,** and the storm took 0.9 s. The others' slowest second in it had 76 ms, which misses the 50.

- **The hosts were better:** no node lost over 9% of its time. So the gain from 57 ms may all be theirs, and the gate has still not met a badly starved host. No node logged an overload.
- **The storm no longer sets the others' tail.** During the two minutes before the heal, their slowest second had 138 ms.
- **The calls of 11 and 15 s were no calls.** We had put them down to the restored nodes, because the report files a verdict under the step in which it arrives. This run has one of 14 s, though no call in those seconds took even 2 s.
  The longest waits that ended in seconds 296 to 309 had all begun at about 295, with the clones. A clone is killed within a second, in the middle of a commit. Nobody asks for that ID, until the original reads its history at its own next commit, 3 s later on average.
- **The other shards' 6 s is shard 7.** Two of its three replicas are on the restored nodes, so it had to wait until one had copied about 260 MiB.
- The 16 s after the partition did not come again: the last appliance took 6.2 s.

[thousand-machines-3.csv](thousand-machines-3.csv) has each machine's stolen time.

```
20s measure
    everyone:                    19991 verdicts/s, 0 closed, p50 13.8 ms, p99 33.6 ms, max 280.6 ms
100s save node-1,node-4,node-6,node-14,node-7,node-8,anchor-1
    everyone:                    20047 verdicts/s, 0 closed, p50 17.4 ms, p99 54.0 ms, max 127.9 ms
105s save-appliances
    everyone else:               19617 verdicts/s, 0 closed, p50 17.3 ms, p99 52.4 ms, max 179.9 ms
    their slowest second:        p50 18.4 ms, p99 65.9 ms, max 107.5 ms
115s cut
    everyone else:               16001 verdicts/s, 0 closed, p50 15.0 ms, p99 41.5 ms, max 518.3 ms
    their slowest second:        p50 15.7 ms, p99 137.6 ms, max 230.5 ms
235s heal
    time to a verdict:           11991 in doubt, p50 380.0 ms, p99 859.0 ms, max 1147.0 ms
    everyone else:               16048 verdicts/s, 0 closed, p50 16.3 ms, p99 50.4 ms, max 210.7 ms
    their slowest second:        p50 18.6 ms, p99 76.0 ms, max 120.6 ms
255s rotate
    everyone:                    20011 verdicts/s, 0 closed, p50 15.7 ms, p99 42.8 ms, max 200.8 ms
265s emergency
    everyone:                    20258 verdicts/s, 2449 closed, p50 16.3 ms, p99 137.0 ms, max 364.7 ms
275s lose-intent
    time to learn what committed: 1200 clients, of which 1142 read commits that they had lost, p50 83.1 ms, p99 120.0 ms, max 219.7 ms
    their fences' advances, ever: 1248 in all, at most 2 on one object
    everyone else:               19626 verdicts/s, 0 closed, p50 15.5 ms, p99 34.2 ms, max 163.8 ms
    their slowest second:        p50 14.9 ms, p99 41.0 ms, max 150.3 ms
285s restore-appliances
    time to learn what committed: 1200 clients, of which 1200 read commits that they had lost, p50 117.0 ms, p99 216.3 ms, max 7245.3 ms
    their fences' advances, ever: 2445 in all, at most 3 on one object
    everyone else:               19600 verdicts/s, 0 closed, p50 14.5 ms, p99 35.7 ms, max 429.5 ms
    their slowest second:        p50 16.0 ms, p99 61.8 ms, max 429.5 ms
295s clone-appliances
    everyone else:               19952 verdicts/s, 0 closed, p50 15.1 ms, p99 33.4 ms, max 213.7 ms
    their slowest second:        p50 15.2 ms, p99 37.7 ms, max 113.9 ms
305s restore node-1,node-4,node-6,anchor-1
    everyone:                    20024 verdicts/s, 1 closed, p50 14.8 ms, p99 48.1 ms, max 14074.5 ms
330s restore-shard node-14,node-7,node-8
    shard 14:                    no verdict, 4296 in doubt, p50 2510.0 ms, p99 2630.0 ms, max 2668.0 ms after the next step
    the other shards:            19818 verdicts/s, 0 closed, p50 14.6 ms, p99 60.2 ms, max 6044.1 ms
355s return node-14,node-7,node-8
    everyone:                    20200 verdicts/s, 2714 closed, p50 14.9 ms, p99 1912.0 ms, max 27652.3 ms
385s reboot anchor-1,anchor-11,anchor-12,anchor-13,anchor-2,anchor-3,anchor-6,anchor-7,anchor-8
    everyone:                    no verdict, 60000 in doubt, p50 526.0 ms, p99 762.0 ms, max 826.0 ms after the next step
400s resume
    everyone:                    21729 verdicts/s, 0 closed, p50 14.3 ms, p99 15202.9 ms, max 15778.0 ms
430s partition
    everyone else:               15961 verdicts/s, 0 closed, p50 14.6 ms, p99 39.1 ms, max 241.2 ms
    their slowest second:        p50 13.7 ms, p99 54.5 ms, max 82.8 ms
480s partition-ends
    time to a verdict:           12000 in doubt, p50 4785.0 ms, p99 5205.0 ms, max 6228.0 ms
    everyone else:               16024 verdicts/s, 0 closed, p50 13.4 ms, p99 34.7 ms, max 194.2 ms
    their slowest second:        p50 17.4 ms, p99 54.4 ms, max 80.3 ms
530s power-cut node-2,node-9,node-13
    everyone:                    19964 verdicts/s, 0 closed, p50 13.5 ms, p99 31.3 ms, max 1606.5 ms
570s slow-disk node-1
    the first 3s:                19966 verdicts/s, 0 closed, p50 15.7 ms, p99 228.2 ms, max 575.1 ms
    after that:                  20004 verdicts/s, 0 closed, p50 14.2 ms, p99 32.5 ms, max 172.7 ms
615s slow-ends node-1
    everyone:                    19968 verdicts/s, 0 closed, p50 14.2 ms, p99 41.2 ms, max 327.3 ms
660s slow-network node-2
    the first 3s:                19919 verdicts/s, 0 closed, p50 14.6 ms, p99 342.2 ms, max 585.0 ms
    after that:                  20025 verdicts/s, 0 closed, p50 14.2 ms, p99 36.0 ms, max 255.5 ms
705s slow-ends node-2
    everyone:                    19982 verdicts/s, 0 closed, p50 13.9 ms, p99 35.3 ms, max 225.2 ms
750s destroy node-12
    everyone:                    20016 verdicts/s, 0 closed, p50 13.9 ms, p99 42.1 ms, max 1024.4 ms
870s replace node-12
    everyone:                    19998 verdicts/s, 0 closed, p50 15.0 ms, p99 47.6 ms, max 724.1 ms
21585421 versions that the audit read
60000 objects, 21585421 versions, 21995639 calls, 271378 unknown, 21583138 committed, 11467 closed, 2892 not sent, 126764 answered
Every promise was kept.
```

## With direct writes and faster admission

Since the last drill, servers write short frames directly to their sockets, and survivors admit a lost node's clients at full pace.
Do those hold under real partitions, power cuts and delays, which loopback and the simulator can't show?
We use the rehearsal, the smallest cluster that the timetable allows: 7 nodes of 8 cores, 5 anchors, 1 admin and 15 fleet machines of 3 cores, with 30,000 appliances at 10,000 commits a second.

**The run has no verdict: we lost 12 of the 15 fleet machines' digests, so the report fails.** It was of `04cc0988`, which is `f338e93e` with the question above. Every fault came on time.

We copied the results of all 28 machines at once, and gave the machines back before we had seen what arrived. The farm shares 64 MiB equally among the machines of one copy, which is 2.29 MiB each.
The three digests that arrived have 2.09 MiB each, and their appliances were cut off for 170 s. The others will have had about 2.5 MiB, which we take to be the cause.
Next time, copy the fleet's results apart from the servers', and run the report before the machines go back.

What is left covers 6,000 of the 30,000 appliances, those that the cut and the partition hit, under the whole fleet's load. **Their 1,766,686 versions broke no rule:** the report's only complaint is the missing digests.
We know nothing of the other 24,000 histories, nor of those appliances' latency during the two storms.

- **Without faults p50 was 18 ms and p99 53,** where the earlier rehearsals had 16 and 62, and 25 and 182. Two nodes lost 34 and 26% of their time to their hosts, and one of the three fleet machines 31%. Machines differ between runs, so these figures don't compare builds.
- **No call took a second when a node was lost.** The slowest took 792 ms after the power cut, and 961 ms after the node was destroyed. The cluster had no problem left 6 s after the power cut, and 33 s after the replacement.
- **The storm after the cut was slower than in either rehearsal:** p99 was 5.4 s, against 4.1 and 3.7. After the real partition it was 4.6 s, against 7.2 and 3.5. The starved fleet machine may be the cause. We did not trace it.
- **With the slow disk, p99 stayed at 144 ms** after the first 3 s. In that time node-2, the most starved, called its disk slow too. With the slow network it was 43 ms.
- No server logged an error, a panic or an overload, and the cluster ended healthy.

In the report, "everyone" is those 6,000.

```
20s measure
    everyone:                    2001 verdicts/s, 0 closed, p50 17.8 ms, p99 52.6 ms, max 149.2 ms
100s save node-1,node-7,node-3,node-4,anchor-1
    everyone:                    2009 verdicts/s, 0 closed, p50 20.6 ms, p99 49.4 ms, max 80.4 ms
105s save-appliances
    everyone else:               1952 verdicts/s, 0 closed, p50 23.3 ms, p99 79.2 ms, max 225.7 ms
    their slowest second:        p50 26.3 ms, p99 136.5 ms, max 225.7 ms
115s cut
    everyone else:               0 verdicts/s, 0 closed, no samples
    their slowest second:        no samples
235s heal
    time to a verdict:           5998 in doubt, p50 2634.0 ms, p99 5418.0 ms, max 5664.0 ms
    everyone else:               0 verdicts/s, 0 closed, no samples
    their slowest second:        no samples
255s rotate
    everyone:                    1990 verdicts/s, 0 closed, p50 16.9 ms, p99 45.8 ms, max 86.8 ms
265s emergency
    everyone:                    2025 verdicts/s, 313 closed, p50 16.9 ms, p99 46.3 ms, max 206.1 ms
275s lose-intent
    time to learn what committed: 120 clients, of which 115 read commits that they had lost, p50 158.0 ms, p99 204.9 ms, max 210.3 ms
    their fences' advances, ever: 123 in all, at most 2 on one object
    everyone else:               1948 verdicts/s, 0 closed, p50 14.4 ms, p99 31.7 ms, max 95.8 ms
    their slowest second:        p50 16.4 ms, p99 57.5 ms, max 95.8 ms
285s restore-appliances
    time to learn what committed: 120 clients, of which 120 read commits that they had lost, p50 164.0 ms, p99 279.7 ms, max 2823.3 ms
    their fences' advances, ever: 256 in all, at most 3 on one object
    everyone else:               1927 verdicts/s, 0 closed, p50 16.0 ms, p99 43.4 ms, max 132.6 ms
    their slowest second:        p50 17.0 ms, p99 100.8 ms, max 132.6 ms
295s clone-appliances
    everyone else:               1984 verdicts/s, 0 closed, p50 16.1 ms, p99 39.7 ms, max 73.2 ms
    their slowest second:        p50 17.0 ms, p99 46.7 ms, max 73.2 ms
305s restore node-1,anchor-1
    everyone:                    2015 verdicts/s, 0 closed, p50 17.8 ms, p99 57.4 ms, max 396.7 ms
330s restore-shard node-7,node-3,node-4
    shard 7:                     no verdict, 824 in doubt, p50 2835.0 ms, p99 3250.0 ms, max 3745.0 ms after the next step
    the other shards:            1965 verdicts/s, 0 closed, p50 27.6 ms, p99 4322.5 ms, max 6730.2 ms
355s return node-7,node-3,node-4
    everyone:                    2012 verdicts/s, 778 closed, p50 17.3 ms, p99 24123.6 ms, max 28317.9 ms
385s reboot anchor-1,anchor-2,anchor-3
    everyone:                    no verdict, 6000 in doubt, p50 580.0 ms, p99 803.0 ms, max 898.0 ms after the next step
400s resume
    everyone:                    2165 verdicts/s, 0 closed, p50 18.1 ms, p99 15245.7 ms, max 15770.9 ms
430s partition
    everyone else:               0 verdicts/s, 0 closed, no samples
    their slowest second:        no samples
480s partition-ends
    time to a verdict:           6000 in doubt, p50 2335.0 ms, p99 4568.0 ms, max 4673.0 ms
    everyone else:               0 verdicts/s, 0 closed, no samples
    their slowest second:        no samples
530s power-cut node-2
    everyone:                    2015 verdicts/s, 0 closed, p50 20.4 ms, p99 94.4 ms, max 792.3 ms
570s slow-disk node-1
    the first 3s:                1991 verdicts/s, 0 closed, p50 19.4 ms, p99 280.1 ms, max 433.0 ms
    after that:                  1992 verdicts/s, 0 closed, p50 20.4 ms, p99 143.5 ms, max 360.5 ms
615s slow-ends node-1
    everyone:                    1999 verdicts/s, 0 closed, p50 17.3 ms, p99 57.6 ms, max 132.3 ms
660s slow-network node-2
    the first 3s:                2018 verdicts/s, 0 closed, p50 17.2 ms, p99 265.9 ms, max 366.9 ms
    after that:                  1993 verdicts/s, 0 closed, p50 15.4 ms, p99 43.2 ms, max 129.6 ms
705s slow-ends node-2
    everyone:                    1994 verdicts/s, 0 closed, p50 15.5 ms, p99 43.3 ms, max 219.6 ms
750s destroy node-6
    everyone:                    2000 verdicts/s, 0 closed, p50 18.6 ms, p99 169.7 ms, max 960.6 ms
870s replace node-6
    everyone:                    2006 verdicts/s, 0 closed, p50 19.6 ms, p99 76.9 ms, max 265.8 ms
1766686 versions that the audit read
6000 objects, 1766686 versions, 1891614 calls, 107131 unknown, 1766449 committed, 4045 closed, 797 not sent, 13192 answered
Error: the digests are not those of 30000 appliances, each once: look at number 6000
```

The stolen time from second 20 to 100, on the 16 machines whose results we have:

```
 34.1% stolen  40.8% idle node-2
 31.3% stolen  34.5% idle fleet-1
 26.1% stolen  51.4% idle node-6
 25.8% stolen  47.3% idle anchor-5
 12.8% stolen  56.2% idle fleet-2
  8.5% stolen  61.0% idle fleet-3
  7.1% stolen  43.4% idle anchor-1
  7.0% stolen  71.8% idle node-1
  6.8% stolen  50.1% idle anchor-3
  3.7% stolen  76.5% idle node-4
  3.3% stolen  74.3% idle node-5
  3.2% stolen  47.2% idle anchor-4
  2.6% stolen  77.7% idle node-7
  2.3% stolen  53.5% idle anchor-2
  1.3% stolen  77.1% idle node-3
  0.2% stolen  98.8% idle admin-1
```

## With datagrams, and anchors on the nodes' hosts

The question for release 0.6: does the question at the top hold when 60,000 appliances call by datagram, at an MTU of 1,500, and each anchor shares its host with a node?
A restore, a power cut or a replacement then takes both at once. No run of either has had more than 73 machines, and loopback has no real partition, power cut or limit on packets.

The smallest cluster that answers it is the brief's: 15 servers of 8 cores, and 985 machines of one core. A server's tunnel passes 80,000 packets a second or more, and we expect half of that.
A rehearsal comes first, with seven servers at the same load each and a shorter timetable. It shows whether the scripts make each fault, and counts the packets.

### The rehearsal

It was of `6f58867e`, before the patch for [starved fleets](starved-fleets.md), on 7 servers and 15 machines of 3 cores, with 28,000 appliances at 9,333 commits/s. The timetable took 590 s.
**Every condition passed,** with 5,653,809 versions, and 99.2% of the answers came by datagram. A server passed 13,000 to 47,000 packets a second, so 15 are enough.

- **Without faults p99 was 270 ms.** Two nodes lost 35 and 46% of their time, and the fleet's machines up to 55%. Nine of the 15 had a p99 of 39 to 42 ms from the same nodes, so the tail was made on the other six.
- **An emergency rotation now costs each appliance a handshake,** since it drops every ticket. Its 15 s had a p99 of 6.5 s, and 1.3 s even on the best machine. The rehearsal before, over TLS, had 46 ms.
- The storm took 2.8 s after the cut, and 2.9 s after the real partition.
- While the anchors waited for `resume`, nearly every appliance dialled: the nodes had 27,186 connections, where they usually have 79.
- The replaced node took 53 s to be healthy. Its last copy came from a starved node.

A power cut on the farm keeps tmpfs, so we delete the anchor's memory before it starts again.

```
10s measure
    everyone:                    9345 verdicts/s, 0 closed, p50 17.5 ms, p99 270.3 ms, max 1897.2 ms
40s save node-1,node-7,node-3,node-4,anchor-1
    everyone:                    9251 verdicts/s, 0 closed, p50 28.6 ms, p99 111.4 ms, max 335.0 ms
45s save-appliances
    everyone else:               9149 verdicts/s, 0 closed, p50 23.1 ms, p99 180.8 ms, max 444.0 ms
    their slowest second:        p50 23.4 ms, p99 274.6 ms, max 444.0 ms
50s cut
    everyone else:               7467 verdicts/s, 0 closed, p50 19.6 ms, p99 911.2 ms, max 3116.4 ms
    their slowest second:        p50 17.8 ms, p99 2463.6 ms, max 3116.4 ms
110s heal
    time to a verdict:           5583 in doubt, p50 1819.0 ms, p99 2790.0 ms, max 3288.0 ms
    everyone else:               7517 verdicts/s, 0 closed, p50 14.8 ms, p99 1499.2 ms, max 4156.7 ms
    their slowest second:        p50 14.6 ms, p99 2863.8 ms, max 3489.1 ms
125s rotate
    everyone:                    9410 verdicts/s, 0 closed, p50 14.9 ms, p99 253.3 ms, max 847.3 ms
130s emergency
    everyone:                    8129 verdicts/s, 109 closed, p50 351.7 ms, p99 6491.4 ms, max 12342.0 ms
145s lose-intent
    time to learn what committed: 560 clients, of which 286 read commits that they had lost, p50 224.4 ms, p99 9322.4 ms, max 13197.4 ms
    their fences' advances, ever: 666 in all, at most 3 on one object
    everyone else:               9271 verdicts/s, 307 closed, p50 16.4 ms, p99 2330.1 ms, max 17392.3 ms
    their slowest second:        p50 17.6 ms, p99 11203.0 ms, max 13255.2 ms
152s restore-appliances
    time to learn what committed: 550 clients, of which 523 read commits that they had lost, p50 386.5 ms, p99 14564.5 ms, max 14662.3 ms
    their fences' advances, ever: 1240 in all, at most 4 on one object
    everyone else:               9039 verdicts/s, 0 closed, p50 19.0 ms, p99 1864.0 ms, max 13222.3 ms
    their slowest second:        p50 18.2 ms, p99 2933.2 ms, max 13222.3 ms
159s clone-appliances
    everyone else:               9084 verdicts/s, 1 closed, p50 19.5 ms, p99 2349.9 ms, max 10073.1 ms
    their slowest second:        p50 15.7 ms, p99 3724.9 ms, max 4391.9 ms
165s restore node-1,anchor-1
    everyone:                    9385 verdicts/s, 12 closed, p50 22.6 ms, p99 1379.0 ms, max 18633.0 ms
190s restore-shard node-7,node-3,node-4
    shard 7:                     no verdict, 4047 in doubt, p50 2963.0 ms, p99 7160.0 ms, max 10813.0 ms after the next step
    the other shards:            8983 verdicts/s, 0 closed, p50 24.7 ms, p99 5592.6 ms, max 8290.6 ms
210s return node-7,node-3,node-4
    everyone:                    9498 verdicts/s, 1125 closed, p50 17.7 ms, p99 20459.6 ms, max 27333.8 ms
235s reboot anchor-1,anchor-2,anchor-3
    everyone:                    no verdict, 28000 in doubt, p50 703.0 ms, p99 1536.0 ms, max 3045.0 ms after the next step
245s resume
    everyone:                    10064 verdicts/s, 30 closed, p50 19.8 ms, p99 10431.4 ms, max 13015.0 ms
275s partition
    everyone else:               7455 verdicts/s, 0 closed, p50 16.0 ms, p99 105.0 ms, max 469.2 ms
    their slowest second:        p50 16.3 ms, p99 288.0 ms, max 469.2 ms
315s partition-ends
    time to a verdict:           5600 in doubt, p50 1389.0 ms, p99 2854.0 ms, max 4075.0 ms
    everyone else:               7471 verdicts/s, 0 closed, p50 21.7 ms, p99 76.8 ms, max 376.0 ms
    their slowest second:        p50 17.8 ms, p99 118.8 ms, max 250.2 ms
335s power-cut node-2,anchor-2
    everyone:                    9282 verdicts/s, 0 closed, p50 16.9 ms, p99 975.9 ms, max 4805.6 ms
360s slow-disk node-1
    the first 3s:                9273 verdicts/s, 0 closed, p50 20.4 ms, p99 2232.7 ms, max 3737.1 ms
    after that:                  9367 verdicts/s, 0 closed, p50 18.5 ms, p99 585.3 ms, max 3335.9 ms
390s slow-ends node-1
    everyone:                    9345 verdicts/s, 0 closed, p50 16.0 ms, p99 46.6 ms, max 175.1 ms
405s slow-network node-2
    the first 3s:                9285 verdicts/s, 0 closed, p50 18.0 ms, p99 98.9 ms, max 142.7 ms
    after that:                  9325 verdicts/s, 0 closed, p50 22.4 ms, p99 117.5 ms, max 224.9 ms
435s slow-ends node-2
    everyone:                    9320 verdicts/s, 0 closed, p50 18.0 ms, p99 588.5 ms, max 1703.5 ms
450s destroy node-5,anchor-5
    everyone:                    9322 verdicts/s, 0 closed, p50 17.2 ms, p99 105.3 ms, max 1648.9 ms
520s replace node-5,anchor-5
    everyone:                    9308 verdicts/s, 0 closed, p50 24.5 ms, p99 328.8 ms, max 1842.8 ms
in the whole timetable: 99.2% of 10412976 answers came by datagram, for 18448707 datagrams sent; 63623 handshakes
5653809 versions that the audit read
28000 objects, 5653809 versions, 5788252 calls, 61003 unknown, 5653248 committed, 6044 closed, 5079 not sent, 62878 answered
Every promise was kept.
```

### The run

It is of `152375f3`, whose product is release 0.6. **We asked for 1,000 machines once, and the farm refused more than 500 for the fourth time.** So it has the 15 servers, and 485 machines with 124 appliances each. The last of those has the admin too.

**Every condition passed,** with 21,802,625 versions. Without faults p99 was 35 ms, and 3 of those 80 seconds had over 50. The storm took 1.47 s, and the others' slowest second in it had 41 ms, so both goals are met, the first narrowly.
Of all answers 99.5% came by datagram. An idle appliance pings for its ID, so a commit has two answers and three datagrams.

The farm delays a packet to a peer that has had none for half a minute, and an appliance that is cut off sends nothing. So every machine sent one small datagram to each server's discard port every 10 s.

| | Release 0.4, over TLS, with anchors apart | This run |
|---|--:|--:|
| Time stolen from the nodes: the median, and the worst | 4%, 9% | 10%, 27% |
| From the fleet's machines | 1%, 18% | 2%, 47% |
| No fault: p50, p99 | 14, 34 ms | 13, 35 ms |
| The storm: p99, and the others' slowest second | 0.86 s, 76 ms | 1.47 s, 41 ms |
| An emergency rotation: p99, and the worst | 137 ms, 0.4 s | 92 ms, 0.8 s |
| Learning what committed, at p99: a lost intent, and a restored disk | 120, 216 ms | 191, 385 ms |
| The last verdict after `resume` begins | 0.8 s | 3.0 s |
| The slowest call in the power cut | 1.6 s | 0.7 s |
| From a replacement's start until the cluster is healthy | 13 s | 29 s |

- **The storm is slower than over TLS, and gentler.** Its last verdict came after 1.51 s, just behind p99, so we take the clients' gap between tries for the limit.
- **The emergency rotation took 58,711 handshakes, and five seconds had a p99 of 61 to 140 ms.** So the rehearsal's 6.5 s is not the nodes' share, which was the same in both runs. Its machines had 15 times the appliances on three times the cores, and worse hosts.
- **Every appliance dials while the anchors wait for `resume`.** The nodes then held 60,091 connections, in place of 300, and the largest took 1,033 MiB. For a moment afterwards, three new links between servers timed out.
- **The nodes judge each other all the time on such hosts.** They called themselves slow 209 times, and handed over a shard 394 times, 21 of them in the 80 s without faults.
- **So the condition about the slow network shows little.** That node was starved, and often slow already. It gave up its shard 0.4 s after the delay began, and logged a shortage of processor time as the reason. The slow disk was named for what it was, after 1.7 s.
- **The waits of 16 and 25 s were no calls.** Both were of IDs that nobody held any more, a restored appliance's and a killed clone's. Each ended within 80 ms of that appliance's next call.
- **A false alarm, for 4 s.** A restored node reported "150 versions have damaged contents that no peer could supply", while it was still copying from its peers. The first run had that too, from a copy that was taken while segments were deleted.
- The farm took from second 480 to 490 for the heal, and the first verdicts came at 485.

This is where the servers' time went, from second 20 to 100. Of the fleet's machines, 47 lost over 10%.

```
  own  other iowait   idle stolen     in/s    out/s  Mbit/s resent/s dropped/s   disk
  17%    20%     7%    50%   6.1%    20846    20113     134        1         0    38% node-1
  12%    18%     6%    37%  27.1%    12832    11162      88        1         0    34% node-2
  16%    18%     6%    40%  20.0%    21351    19788     140        1         0    34% node-3
  19%    20%     7%    44%   9.3%    23683    22220     160        0         0    40% node-4
  17%    21%     6%    41%  14.5%    23607    22012     154        1         0    36% node-5
  13%    17%     8%    52%  10.5%    16102    15889      92        0         0    38% node-6
  18%    21%     6%    45%   9.6%    25246    23563     177        1         0    34% node-7
  18%    21%     7%    45%   9.4%    23569    22150     167        2         0    37% node-8
  17%    20%     6%    44%  13.1%    18809    17175     128        0         0    34% node-9
  20%    23%     6%    45%   6.0%    26920    25274     176        0         0    34% node-10
  12%    16%     6%    41%  24.3%    14013    12867      90        1         0    34% node-11
  20%    21%     7%    39%  12.3%    26574    24604     184        0         0    39% node-12
  18%    21%     7%    48%   6.5%    23460    22648     143        0         0    36% node-13
  19%    21%     6%    45%   8.8%    28264    26779     191        0         0    35% node-14
  14%    18%     7%    40%  21.3%    14750    13645     104        1         0    37% node-15
```

From second 571 on, the steps have their real times, except that the lines for all requests keep the planned ones. The admin allowed for the replacement from second 870.

```
20s measure
    everyone:                    19984 verdicts/s, 0 closed, p50 12.5 ms, p99 34.6 ms, max 479.9 ms
    all requests:                100.0% of 3259823 answers came by datagram, for 4993216 datagrams sent; 0 handshakes
100s save node-1,node-6,node-11,node-15,node-7,node-8,anchor-1,anchor-6,anchor-11
    everyone:                    19963 verdicts/s, 0 closed, p50 12.3 ms, p99 43.3 ms, max 202.4 ms
    all requests:                100.0% of 203288 answers came by datagram, for 313682 datagrams sent; 0 handshakes
105s save-appliances
    everyone else:               19622 verdicts/s, 0 closed, p50 12.7 ms, p99 30.1 ms, max 344.4 ms
    their slowest second:        p50 13.1 ms, p99 35.5 ms, max 133.1 ms
    all requests:                100.0% of 409676 answers came by datagram, for 619758 datagrams sent; 0 handshakes
115s cut
    everyone else:               15986 verdicts/s, 0 closed, p50 11.1 ms, p99 30.1 ms, max 580.3 ms
    their slowest second:        p50 13.1 ms, p99 88.5 ms, max 171.4 ms
    all requests:                100.0% of 3931745 answers came by datagram, for 6963692 datagrams sent; 0 handshakes
235s heal
    time to a verdict:           11990 in doubt, p50 650.0 ms, p99 1470.0 ms, max 1513.0 ms
    everyone else:               16038 verdicts/s, 0 closed, p50 12.9 ms, p99 32.8 ms, max 698.0 ms
    their slowest second:        p50 14.9 ms, p99 41.2 ms, max 248.3 ms
    all requests:                100.0% of 839231 answers came by datagram, for 1291221 datagrams sent; 737 handshakes
255s rotate
    everyone:                    19889 verdicts/s, 1 closed, p50 11.4 ms, p99 29.7 ms, max 375.5 ms
    all requests:                100.0% of 406448 answers came by datagram, for 606810 datagrams sent; 7 handshakes
265s emergency
    everyone:                    19975 verdicts/s, 76 closed, p50 14.7 ms, p99 92.2 ms, max 796.4 ms
    all requests:                72.9% of 438986 answers came by datagram, for 781084 datagrams sent; 58711 handshakes
275s lose-intent
    time to learn what committed: 1200 clients, of which 620 read commits that they had lost, p50 92.0 ms, p99 191.3 ms, max 319.2 ms
    their fences' advances, ever: 1468 in all, at most 3 on one object
    everyone else:               19601 verdicts/s, 0 closed, p50 11.7 ms, p99 34.5 ms, max 443.3 ms
    their slowest second:        p50 12.1 ms, p99 46.4 ms, max 193.8 ms
    all requests:                98.6% of 409944 answers came by datagram, for 629387 datagrams sent; 3132 handshakes
285s restore-appliances
    time to learn what committed: 1199 clients, of which 1199 read commits that they had lost, p50 190.1 ms, p99 384.5 ms, max 4888.4 ms
    their fences' advances, ever: 2662 in all, at most 4 on one object
    everyone else:               19601 verdicts/s, 0 closed, p50 11.9 ms, p99 44.0 ms, max 298.3 ms
    their slowest second:        p50 12.7 ms, p99 71.1 ms, max 209.7 ms
    all requests:                99.2% of 407956 answers came by datagram, for 621377 datagrams sent; 1330 handshakes
295s clone-appliances
    everyone else:               19892 verdicts/s, 0 closed, p50 12.0 ms, p99 35.2 ms, max 16074.4 ms
    their slowest second:        p50 13.2 ms, p99 48.6 ms, max 264.7 ms
    all requests:                100.0% of 406639 answers came by datagram, for 625565 datagrams sent; 127 handshakes
305s restore node-1,node-6,node-11,anchor-1,anchor-6,anchor-11
    everyone:                    20024 verdicts/s, 4 closed, p50 13.3 ms, p99 49.8 ms, max 24874.3 ms
    all requests:                100.0% of 1029416 answers came by datagram, for 1619654 datagrams sent; 138 handshakes
330s restore-shard node-15,node-7,node-8
    shard 15:                    no verdict, 4035 in doubt, p50 2962.0 ms, p99 3117.0 ms, max 3177.0 ms after the next step
    the other shards:            19835 verdicts/s, 0 closed, p50 13.9 ms, p99 122.6 ms, max 5907.2 ms
    all requests:                100.0% of 1099575 answers came by datagram, for 2327636 datagrams sent; 166 handshakes
355s return node-15,node-7,node-8
    everyone:                    20162 verdicts/s, 835 closed, p50 11.8 ms, p99 2956.8 ms, max 28083.9 ms
    all requests:                100.0% of 1235862 answers came by datagram, for 2036369 datagrams sent; 16 handshakes
385s reboot anchor-1,anchor-11,anchor-12,anchor-13,anchor-2,anchor-3,anchor-6,anchor-7,anchor-8
    everyone:                    no verdict, 60000 in doubt, p50 898.0 ms, p99 1972.0 ms, max 2976.0 ms after the next step
    all requests:                82.3% of 339471 answers came by datagram, for 3831895 datagrams sent; 84266 handshakes
400s resume
    everyone:                    21522 verdicts/s, 227 closed, p50 13.4 ms, p99 15684.4 ms, max 17286.2 ms
    all requests:                100.0% of 900340 answers came by datagram, for 1785061 datagrams sent; 12796 handshakes
430s partition
    everyone else:               16027 verdicts/s, 0 closed, p50 11.4 ms, p99 31.6 ms, max 566.3 ms
    their slowest second:        p50 10.9 ms, p99 50.0 ms, max 130.6 ms
    all requests:                100.0% of 1650870 answers came by datagram, for 2872069 datagrams sent; 0 handshakes
480s partition-ends
    time to a verdict:           12000 in doubt, p50 6422.0 ms, p99 7062.0 ms, max 7309.0 ms
    everyone else:               16048 verdicts/s, 0 closed, p50 11.3 ms, p99 38.3 ms, max 363.8 ms
    their slowest second:        p50 25.4 ms, p99 142.6 ms, max 222.7 ms
    all requests:                100.0% of 2041381 answers came by datagram, for 3182218 datagrams sent; 3 handshakes
530s power-cut node-2,node-9,node-13,anchor-2,anchor-9,anchor-13
    everyone:                    20011 verdicts/s, 0 closed, p50 11.9 ms, p99 36.5 ms, max 651.5 ms
    all requests:                100.0% of 1630022 answers came by datagram, for 2523598 datagrams sent; 2 handshakes
571s slow-disk node-1
    the first 3s:                19986 verdicts/s, 0 closed, p50 13.1 ms, p99 161.7 ms, max 634.6 ms
    after that:                  20004 verdicts/s, 0 closed, p50 12.5 ms, p99 37.7 ms, max 583.6 ms
    all requests:                100.0% of 1946584 answers came by datagram, for 3044416 datagrams sent; 0 handshakes
616s slow-ends node-1
    everyone:                    19979 verdicts/s, 0 closed, p50 11.4 ms, p99 29.8 ms, max 540.9 ms
    all requests:                100.0% of 1830283 answers came by datagram, for 2792532 datagrams sent; 0 handshakes
661s slow-network node-2
    the first 3s:                19957 verdicts/s, 0 closed, p50 12.5 ms, p99 643.0 ms, max 1097.0 ms
    after that:                  20017 verdicts/s, 0 closed, p50 14.1 ms, p99 44.6 ms, max 427.2 ms
    all requests:                100.0% of 1834565 answers came by datagram, for 2817553 datagrams sent; 0 handshakes
706s slow-ends node-2
    everyone:                    19998 verdicts/s, 0 closed, p50 14.1 ms, p99 40.5 ms, max 395.8 ms
    all requests:                100.0% of 1831598 answers came by datagram, for 2787239 datagrams sent; 0 handshakes
751s destroy node-14,anchor-14
    everyone:                    19991 verdicts/s, 0 closed, p50 13.3 ms, p99 50.0 ms, max 1071.7 ms
    all requests:                100.0% of 4887379 answers came by datagram, for 7438803 datagrams sent; 0 handshakes
884s replace node-14,anchor-14
    everyone:                    20001 verdicts/s, 0 closed, p50 12.9 ms, p99 38.0 ms, max 702.3 ms
    all requests:                100.0% of 6107655 answers came by datagram, for 9256026 datagrams sent; 0 handshakes
in the whole timetable: 99.5% of 39078737 answers came by datagram, for 65760861 datagrams sent; 161431 handshakes
21802625 versions that the audit read
60000 objects, 21802625 versions, 22231915 calls, 259682 unknown, 21801436 committed, 20463 closed, 13245 not sent, 137089 answered
Every promise was kept.
```
