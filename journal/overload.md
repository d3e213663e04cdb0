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

This is not solved for every machine. On 8 cores of a slower VM, the same scenario failed in three runs of three, one before and two after
the changes for [reconnect storms](reconnect-storm.md): the admin's rotation got no answer in time. We have not found out why.

## Related

- Idle connections could use up a node's file descriptors, and its next log segment stopped it. The listener now keeps some back,
  drops the oldest unfinished handshake at the limit, and keeps an eighth for nodes and admins.
- To get 12,000 clients their verdicts sooner after a partition, we had them dial every 0.65 s in place of 0.95. p99 went from 2.4 s to 4.5 and 8.1.
  On one machine, the extra dials make the kernel's search for free ports the bottleneck. We went back.
