# Pacing a busy node's batches

## The problem

A commit cost about 40 µs of server CPU at 240,000/s, and about 120 at 30,000/s. The difference is what each batch costs: wake-ups, system calls, syncs and the anchors' round.
In a profile at 30,000/s the scheduler had 13%, its monitor 10%, the anchors 13% and the log 7.5%. Each stage started a batch as soon as it had one request.
The first release waited only in the log, and only under heavy writes.

## What was tried

A round is the least time between two batches of one stage. First at 30,000/s, with the servers on 5 cores, on four VMs:

| Round | Server µs a commit | p50; p99, ms |
|---|--:|--:|
| None | 116 to 125 | 10; 19 to 23, once 45 |
| The log's old wait | 108 to 119 | |
| 1 ms | 112 to 119 | |
| 2 ms | 112 to 118 | |
| 3 ms | 95 to 107 | 11; 17 to 21 |
| 3 ms, with sockets read three times a round | 104 to 114 | |
| 3 ms, with reading not paced | 104 to 122 | |
| 3 ms, with proposals not paced | 104 to 108 | |
| 5 ms | 93 to 105 | 14 |

We expected 1 ms to give most of the gain. It gave almost none, probably since a sync already takes that long. Leaving any one stage out lost about half of the gain.

Then on 12 cores, in single runs of 5 s:

| Load | Round | Server µs a commit | p99, ms |
|---|---|--:|--:|
| 200,000/s | None | 47 | 50 |
| | 2 ms | 42 | 36 |
| | 3 ms | 41 | 40 |
| A fleet at 80,000/s | None | 117 | 152 |
| | 5 ms | 110 | 127 |
| A fleet at 90,000/s | 3 ms | 104 to 110 | 69 to 132 |
| | 5 ms | 97 | 36 |

So by itself the pace saves 6 to 15% of the CPU. Near saturation, waiting lowers the tail.

## A shorter round at the highest rates

The rule first kept 5 ms at any rate above 63,000/s, because a fleet did best with that. Tracing 200,000/s showed a median of 13 ms inside the node, of which the sync and the anchors took 4.
Most of the rest was three stages waiting for their rounds, each of which then had a thousand commits to get through at once. Single runs of 4 to 7 s, with the two settings in turns on each of three machines:

| Commits a second | 5 ms: p50; p99; µs a commit | 3 ms | 2 ms |
|---|--:|--:|--:|
| 200,000 | 18.2; 47; 42 | 14.1; 32; 42 | |
| 200,000, with a heap that was touched beforehand (three runs) | 16 to 18; 32 to 47; 35 to 39 | | 12 to 16; 32 to 41; 41 to 42 |
| 220,000 | | 15.5; 47; 40 | 16.0; 44; 41 |
| 250,000, with huge pages (two runs) | 18.3, 18.6; 43, 57; 34, 35 | 15.2, 15.7; 37, 43; 36, 37 | |

So 3 ms takes about 3 ms off the median and 10 off p99, for up to 2 µs a commit, and 2 ms gains nothing more. A round now ends once it would hold 680 requests, but lasts at least 3 ms.
A fleet's nodes stay below that rate.

## The choice

The round is a millisecond for each 9,000 requests a second on the node, less two, and at most 5 ms. A read counts as an eighth, since it costs only its leader.
Our first rule began at lower rates and counted reads for more. It added latency at 20,000/s, where there is processor time to spare.

The price is in the median: about 15 ms at 150,000/s. An idle cluster pays nothing.

**What it doesn't solve.** The rule goes by one node's rate. Twelve nodes that share 20,000/s never pace, and cost about 330 µs a commit. [A second rule](pacing-small-nodes.md) covers them.
