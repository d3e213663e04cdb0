# Fixtures that later releases can open

## The problem

A later release must open this one's data directories and state directory whole. A test of that can pass for the wrong reason, or fail for one.

| Trap | What the fixture does |
|---|---|
| A node that can't read its disk repairs itself from its peers, and the cluster looks fine | The test fails on any repair in the logs. It also reads everything with each node down in turn. |
| A small, quick cluster has everything in its log, and nothing in its stores | The generator waits for two checkpoints |
| Stores point into a segment only if it holds 8 MiB of requests, and sealed contents don't compress | The generator resolves one ID 20,000 times on a name of 512 x's. The archive of three nodes, with that segment, is 0.6 MB. |
| Certificates expire, years after anyone remembers how the fixture was made | They expire as it is made, so the test has to run `renew` from the first day |
| The nodes' addresses are part of the stored state | Fixed ports below those that other tests draw, with a lock between runs |
| The generator rots between releases | Every test run makes a fixture, without the waits, and opens it |

Certificates that never expire were the other option. That would have left untested what the operator of a long-stopped cluster has to do.
