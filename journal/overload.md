# An overloaded fleet must not make its own work

## The problem

The rotation storm, 60,000 clients at 20,000 commits/s, passed on 24 cores. With servers and clients together on 8, it made a few
thousand commits and never recovered. No verdict was wrong. But a cluster that is briefly too slow must get faster when it can,
and this one stayed down under work that it had caused itself.

## What we tried, in order

Each row is one run of `ledgerlock-faults run rotation-storm` under `taskset`, on 8 cores. The scenario was never changed.

| Guess, and change | Dials a second | Commits | Ends |
|---|--:|--:|---|
| Before (other work shared the cores) | not counted | 76,000 | Fails |
| Leaderless nodes send their clients to each other. Tell them to stay if most of the group answers. | 4,000 | 47,000 | Fails |
| Clients dial because nodes are slow to answer pings. Double the patience after each alarm. | 3,500 | 52,000 | Fails |
| We stopped guessing, and counted the reasons for dials. Most were "no leader that this node can reach". Nodes' own handshakes queued behind the clients', timed out, and left them without links. Let them go first, and judge "answers" over the call's whole wait. | 200 | 152,000 | Fails |
| The servers now mostly read and wrote small frames. Ping a slow node ever less often. Don't resend all forwarded calls when a peer is slow, only one to find the leader. Raft's frames don't yield to requests. | 100 | 971,000 | **Passes** |

It is slow there (p99 8 s, and requests that wait through two 4 s rotations are closed), but it does 17,000 to 23,000 verdicts a second.
With only the first change, servers on 4 cores and clients on 20 others, it passed with p99 0.5 s. So the collapse needed the
clients' handshakes to compete with the servers, as they do in a test more than in a fleet.

The price of fewer pings would be slower news of a node that is cut off from its peers. So such a node now fails its waiting calls
at once. The worst verdict in that scenario went from 628 to 589 ms.

## On fewer cores

That was not enough on a slower VM, or on 5 cores of the fast one: the admin's rotation got no answer in 30 s. We built with counters, and read them for each second.

- About 2,000 tasks were ready on each node, nearly all clients' reads and writes. Go's run queue has no priorities, so each step of Raft waited for them all.
- Writes then took over an election time-out, and leaders took their own disks for stalled: up to 30 times in 4 s. Calls went round the
  leaderless shards, 40,000 to 65,000 forwards a second, for 1,500 commits.
- Clients sent 25,000 pings a second. A ping takes the same system calls as a commit.
- Once the leaders stayed, rotations still failed. A generation was retired only when every shard had the *newest* one, and that took longer than the 4 s to the next.

Each row is one run, and adds to the last unless it says otherwise.

| Change | Cores | Result |
|---|--:|---|
| None | 5 | 128,000 commits. No rotation ends. |
| Time-outs stretch with the node's own lateness (`node/pace.go`) | 5 | 244,000. Leaders mostly stay, but an election takes several seconds. No rotation ends. |
| Clients' reads and writes wait in a line of their own (`wire/line.go`) | 5 | Rotations end, in 6 to 13 s. But pongs are late, clients dial, and the kernel's search for ports takes the cores: 200 to 900 verdicts a second. |
| A client allows for its own run queue, and doesn't ping a node that was just slow | 6 | Rotations take 3 to 5 s. We stopped the run there. |
| The same, with only writes in the line; with no line | 6 | 650,000 and 670,000 commits, but the keys wait behind them in the shards' queues. The second rotation fails. |
| With the whole line, and retiring what all shards have left | 5 | **Passes**, twice: 503,000 and 580,000 commits, 15,500 verdicts a second after the onset |
| The same | 4 | Every rotation ends, in 5 to 8 s. Fails: 131 calls wait over 30 s. |
| The node warns all its clients as it becomes overloaded | 4 | As many pings and dials, and 482 such calls. Dropped. |

Later the machine was busier: the fleet took a third longer to start, or more. Two runs went side by side, old beside new where there is an old one.

| | Cores | Commits, thousands | Leaders lost | Runs whose rotations all end | Calls over the 30 s bound |
|---|--:|---|---|---|---|
| Before | 5 | 8, 19, 9 | 283, 179, 215 | 0 of 3 | Not judged |
| After | 5 | 494, 392, 395 | 15, 6, 12 | 3 of 3, in 4 to 15 s | 153, 11, 646 |
| Before | 6 | 16 | 131 | 0 of 1 | Not judged |
| After | 6 | 562, 561, 515 | 5, 13, 7 | 3 of 3, in 3 to 14 s | 26, 0, 39 |

Single runs on 5 cores without the stretch, the line or the client's look at its run queue each collapsed again. One without the memory of slow replies
did as well as those above, so that change is the least proven. Letting a client allow for four times as much lateness of its own made no clear difference.

Failover kept its speed. At 6,667 calls/s, the worst verdict of three runs each was, before and after: 511 and 495 ms for a killed node, 772 and 889 for a paused one,
and 720 and 852 for one that was cut off. The medians of those maxima were 384 and 398, 603 and 631, and 684 and 799. The disk was shared, and stalled both builds.

On a quiet machine the line cost the headline nothing: saturated, 247,000 and 253,000/s against 248,000 and 246,000, in turns. It does cost a commit's fan-out to 10,000 watchers.
In three pairs, a delivery took 105 to 110 µs against 98 to 102, and the last watcher's median was 101 to 117 ms against 93 to 99. On 8 quiet cores the scenario passed.

## What is left

- **The scenario still fails on so few cores when the machine is busy,** now because up to 646 calls of 800,000 wait 30 to 42 s. We have not traced those calls.
- The first 12 s of an overload run at about half the later rate. Clients that have not yet seen a slow reply ping, and 20,000 to 30,000 of them dial for nothing.
  The load's processes have 2,000 ready tasks each, so much of that lateness is their own. That is probably why the warning didn't help.
- A leader still takes itself for stalled a few times in a run, after one long wait that the stretch has not foreseen. It mostly resumes with no election.
- A forwarded request that a rotation overtakes goes back to its first node to be admitted again, and may be told that the shard has no leader. That is about one in twenty.

## Related

- Idle connections could use up a node's file descriptors, and its next log segment stopped it. The listener now keeps some back,
  drops the oldest unfinished handshake at the limit, and keeps an eighth for nodes and admins.
- To get 12,000 clients their verdicts sooner after a partition, we had them dial every 0.65 s in place of 0.95. p99 went from 2.4 s to 4.5 and 8.1.
  On one machine, the extra dials make the kernel's search for free ports the bottleneck. We went back, and later [closed the old dials](reconnect-storm.md#one-connection-a-client).
