# A load that overloads, and that keeps out of the figures

## A real overload

The generator kept at most half its objects in flight. Later calls waited in its schedule, and were dropped after 3 s. So at twice the peak, the cluster got only as many requests as it answered.

| Option | What the cluster gets | |
|---|---|---|
| Let every client have its one commit in flight | 60,000 waiting requests, and then again only what it answers | `--overload`. It is what a fleet of patient appliances does. |
| Start every call, and wait for ever | The full rate, but a backlog that takes longer to drain than the overload lasted | No server could recover within 2 s, so it measures nothing. |
| Start every call, give up after a time, and resolve it before the object's next commit | The full rate, with a bounded backlog | `--overload --patience 1s --objects-each 5` |

Each second's `started/s` shows what was really offered, so a generator that falls behind can't pass for a cluster that copes.
The first run of the third form showed what the old load had hidden. Servers on one busy core were offered 40,000/s for 4 s, by 4,000 clients. They fell to no timely commits at all, and were still there after four more seconds at 2,000/s.

## Isolated clients

The clients of one process shared a verifier, the addresses of nodes and a limit on handshakes. An isolated one has none of those in common.
A verifier remembers 256 signatures in about 30 kB, which is 1.8 GB for a fleet, so an isolated client's remembers one.

## Text

Text is made afresh for each commit, from six forms of a YAML section with random fields, in 3.4 µs a KiB. Slices of a stored corpus would be quicker, but a compressor that saw several commits could profit from their repeats.
The first forms shrank 3.2 times at 1 KiB and 4.3 at 4 KiB, far more than the 2.2 and 3 of real files. With random identifiers, and the forms mixed, they shrink 2.02 to 2.06 times and 2.88 to 2.96, over Zstandard's four levels.

## The load's processor time

A fleet at 100,000/s took 15 of the load's 20 cores, or 150 µs a commit, so it could not have offered 130,000/s. We expected to have to make the library cheaper.
But on two saturated cores, the same load took 67 µs, with a flat profile: 24% in the system calls that write and read, 9% in compressing and sealing, 9% in the intent log's writer and 5% in proofs.
The rest came from running four Go processes, each with 20 threads, on the same 20 cores.

These are single runs of 5 s at 100,000/s, on the quiet machine. Its host held back 33 core-seconds during the three.

| The load | Its cores | Commits/s | p99, ms |
|---|--:|--:|--:|
| Four processes on the same 20 cores | 16.7 | 88,000 | 1,100 |
| **Four, with five cores each** | 11.2 | 100,000 | 53 |
| Ten, with two cores each | 11.8 | 103,000 | 312 |

At 112 µs, 130,000/s takes 14.6 cores. The library was left as it is. The next savings would be the goroutine that each write starts, and the read that finds nothing after each reply.

**Garbage.** A commit leaves 3.5 kB. With 15,000 clients at 20,000/s, a process collected after 390,000 commits, which took 350 ms on two cores.
By that figure, a part of a fleet at 130,000/s would collect in the last seconds of a run. The heap's extra room is now three times as large.

**Setup.** Clients used to connect anywhere, and then read until they had moved to their leaders. Now they start with the memory of their home, as an appliance does after its first move.
A fleet's run spent 40 s outside its measurement, and now spends 16. With ten processes connecting 1,024 clients at once, almost every client dialed twice, so a process now connects 256 at once.
