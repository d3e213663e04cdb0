# Pacing small nodes, and crowded anchors

## The problem

[The first rule](pacing.md) goes by a node's rate, and begins at 27,000 requests a second. A one-core node is full at a thirtieth of that, since each commit gets its own entry, sync and anchor writes.
Seven such nodes had a p99 of 78 ms at 2,000 commits/s. On one machine, 24 nodes with 96 shards and 12,000 clients fell behind at 20,000/s. The benchmarks had only ever used three or four nodes.

## The options

| The round follows | Outcome |
|---|---|
| The rate for each core | Not built. A one-core node needs rounds at 860/s, and a node of 4 cores must not have them at 5,000/s a core. |
| The process's processor time | Not built. It misses the kernel's work, other processes, the host's and the anchors', which together were the larger part. |
| The machine's idle time | Not built. It needs Linux, misses quotas and anchors, and the simulator could not run it. |
| **How long a write takes to be synced and anchored** | Chosen. The log measures it already, and it grows with each of those shortages. |

The round is that time less 1.5 ms, and less 0.5 ms for each core, times six over the cores, and at most 8 ms. It is zero unless it would gather two requests, so a quiet node and a lone caller never wait.

## Measurements

Each figure is one run of 5 to 20 s, on shared machines. The constants changed between some rows.

| Load | No such rule | With it |
|---|---|---|
| 24 nodes on 12 cores, 20,000/s; the machine's other cores were overloaded | 17,700/s, p99 1.9 s | p99 75 and 61 ms; 495 µs a commit |
| Seven one-core nodes, 2,000/s | p99 78 ms; 5 to 20% idle | 49 and 67 ms; 20 to 38% idle |
| The same with a fixed round of 10 ms | | 55 ms; p50 24 ms in place of 16 |
| Twelve nodes of 3 cores, 175,000/s | 105 ms, with rounds of 3 to 6 ms | 78 ms with a fixed 6 ms |

**Our first allowance was 2 ms for every node.** Three nodes on a machine with a busy disk then had a p50 of 8.9 and 11.1 ms at 20,000/s, against 5.1 and 7.4. So it grows with the cores.

**The one-core nodes' stalls began at the same point of every 100 ms**, and lasted 30 to 60 ms. We take that for the host's quota, which also counts its own work on the machine's packets and writes.
No round removes it: a node's clients alone cost a packet each way for each commit.

We tried yielding before Raft's writes, ticking all replicas together, and not pacing proposals, on a third of the 24-node load. That machine lost a fifth of its time to its host, and the runs showed nothing.

## Anchors

[With three nodes](cheaper-anchors.md), rounds in an anchor had gained nothing. A one-core anchor of twelve nodes synced 1,200 times a second. These are 48 nodes at 400,000/s:

| | Syncs a second | Idle | A node's wait for its anchors: p50, p99 | The commits' p99 |
|---|--:|--:|--:|--:|
| Before | 1,200 | 30% | 4, 21 ms | 80 ms |
| **Rounds of 2 ms in the anchor** | 700 | 48% | 4 to 5, 13 ms | 73 ms |
| A fixed 6 ms in the nodes | 1,100 | 43% | 3, 15 ms | 69 ms |

A fixed round in the nodes would cost every cluster. The anchor's applies only from eight connections and 1,500 requests a second, so small clusters and quiet ones never wait.
As built, on two clusters of 12 nodes at 110,000/s, the anchors' idle time rose from 25-37% to 42-54%, and p99 went from 82 and 57 ms to 61 and 56.
Most of what is left is packets: each node sends its record to two anchors, each round.
