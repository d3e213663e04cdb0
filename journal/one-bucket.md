# One bucket for all tries

**The problem.** Independent testing of 0.6 found that clients answer silence with more and dearer work. A crowd that needed 3 s of a network had 1% served after 16 s, starved nodes got 20 calls for each commit, and a site's probes filled its own line.
The guesses against that misfired: a stall passed for a deep queue, and gaps that were fitted to a cut of 120 s left callers waiting 8 s after one of 135.

**The design.** [docs/internals/client.md](../docs/internals/client.md#tries) has the rules. They replace `pace.go`, `budget.go`, `backlog.go`, the three signs of congestion, the three times for copies, and `slot.go`.

1. One bucket pays for every probe, retry, move and dial. Only time and served calls fill it.
2. Silence causes a small probe that names the calls. A call is sent again only once a pong has shown that it was lost.
3. Each reply says how long its node held the request. What is left of the round trip was spent in the network, and that empties the bucket.
4. [The cluster states](stated-gap.md) the gap and the depth.

## A probe, or the call itself

The testers' prototype sent the call itself as its probe. That cured the crowd and one client's thin line. But twelve clients on a shared line still took 28 to 30 s for a write, and a long cut would cost a full call in each gap, where 300 bytes are allowed.
A copy that comes after its reply is also served again, through Raft.

A ping that names the call costs the same two packets, and is small. A queue delivers it behind the call, so its pong can never ask for a needless copy. All the scenes of thin lines passed with it at the first try.
It costs a lossy link one more round trip. So once a pong has shown a loss, the call is its own probe, which also finds a path that drops only large datagrams.

## How many quick tries an idle client may have

An idle client can't tell a dead node, or blocked UDP, from a crowd on a narrow network. For its first round trip it hears nothing in any of them. Nor can the cluster know that its network is narrow before a crowd has filled it.

The model is `scenario.TestACrowdThatFillsTheServersOwnNetworkIsServed`: 240 clients write at once, through 300 packets a second, which the servers' links share. The limit is 3.2 s. Each row is one seed, and adds to those above it.

| Design | Depth 3 | Depth 2 | Depth 1 | Depth 0 |
|---|---|---|---|---|
| The bucket alone, with a gap of 1.4 s | never | | never | half in 60 s |
| A late answer empties the bucket, and a stuck call waits longer | half in 29 s | 24 s | 16 s | 7 s |
| Tries behind a queue cost more, and the first comes at 400 to 600 ms | 96% in 29 s | 15 to 16 s | 14 s | 7 s |
| A client with one try spends it on another node, at 600 ms | about 30 s | | 10 to 12 s | 7 s |

The landed design took 11 to 16 s over five seeds. On real processes, on a busy machine, with 8,000 clients and 10,000 packets a second, one run each:

| Design | Served in 16 s | Datagrams, and dials, for each client | Longest queue |
|---|--:|--:|--:|
| 0.6, as the testers measured it | 1 to 2% | 18, and 1.5 | 65,000 |
| The bucket alone, depth 3 | 2% | 18, and 2.1 | 65,000 |
| The same with short dials | 15% | 17, and 0.9 | 25,000 |
| Measured queues, depth 2 | 89% | 12, and 0.2 | 23,000 |
| Measured queues, depth 1 | 100% | 10.5, and 0.08 | 13,000 |

- **The bucket alone is not enough.** One try and its answer in each 1.4 s is more than this network passes. The queue then stays longer than an election takes, so nothing is served, and nothing ends the silence.
- **The dial is what a crowd can't afford.** Both ends of TCP repeat their packets unasked, so a dial behind a deep queue costs five to nine.
- **One quick try is enough for a failover,** if it goes to another node. It also recovers a lost packet.

**So two targets conflict.** A fleet of 60,000 should leave blocked UDP within a second, and the default must not collapse under a crowd. We chose the second: above 200 names, an idle client has one quick try.
Its failover still takes under a second. Blocked UDP costs it about 4 s, once, unless its check-in finds that first, and a lost packet costs 600 ms in place of 200. A client that has made a call in the last 10 s keeps the old times, and so does every client once `packets_per_second` says that the network can afford them.
The 200 is a judgement: that many clients with the full depth send about 3,000 packets, which almost any line to a server passes in a few seconds. With the full depth a narrower network still drains by itself, in about ten times the limit.

Three runs of each on a quiet machine then chose how long a client waits. A stuck client that came back after the queue's length and a random part of four gaps gave 98 to 99% in 16 s. One that always waited 3.5 to 7 s gave 87 to 96%.
Waiting four or six times the queue's length after any late answer, in place of twice, sent fewer packets and gave 25 to 89%. In the same runs, 12,000 clients on a quarter of a core made 1,136, 1,435 and 1,521 commits a second, at 2.7, 2.1 and 2.1 calls each, with no dial and no unknown.

## In turns with 0.6

Three runs each, on a quiet machine that lost under half a core-second in any of them.

| Scene | 0.6 | With the bucket and credits |
|---|---|---|
| The crowd: served in 16 s. The goal is 99%. | 1, 1 and 1% | 96, 95 and 99% |
| Its p99 | 30 s, once the limit was lifted | 17.6, 15.9 and 15.3 s |
| Starved nodes: commits a second | 56, 148 and 113 | 1,271, 1,529 and 1,624 |
| Their calls for each commit | 28, 29 and 33 | 2.6, 2.1 and 2.0 |
| An emergency rotation's worst p99 | 7.7, 2.7 and 2.4 s | 2.5, 3.9 and 3.1 s |

The crowd still takes five times its limit. Its first tries keep the queue near 2 s, so its shards have no leaders for about 10 s.

## Wrong guesses

- **That a prompt pong from another node is reason enough to move.** A client with an empty bucket then moved, and sent its call again, at every gap while that call was slow. The return of 900,000 took 57 s, with 9 answers for each client. Now such a pong pays for asking the client's own node.
- **That a late pong should make the client patient, with no help from the node.** A paused node's pongs are late too, and a cut after that healed slowly. `held_ms` tells the two apart.
- **That a check-in shows a client to be active.** A third of an idle fleet has checked in within any 10 s, and those saved tries and dialed at once. The model took 17 to 28 s with that, and 8 without.
- **That a refusal may cost a whole try.** A client whose first nodes were gone took over 10 s to reach the next ones.
- **That a move off a node which can't serve may wait for a try.** The call's retries took each one first.
- **That a dial can be given up after 700 ms.** Then a link that has become slow never connects. The first has 2.5 s, and the second is long.

## What it costs

A link that loses most packets gets one try in each gap once its quick ones are spent, where 0.6 began afresh after every pong. Such a call now dials after its second loss.
A cut-off client makes about 215 tries in five minutes, where 0.6 made under 100. Each is under 300 bytes, or a dial.
