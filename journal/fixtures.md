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

## What release 0.6 added

Each new format is checked by something that only its contents can explain.

| Format | How the test knows that it was read |
|---|---|
| An agent's record during a trial | The agent was killed in its hook. Its hook now fails, and it must go back to the right directory. |
| The approvals' floor in that record | A change from before a final one is committed again, and must be refused. |
| A plan with selectors | A label has changed since, and the first wave must still have one object. |
| A saved ticket | It lasts days, and a client that can't read it just shakes hands. So a client gets a clock that stands at the fixture's making, and must open a UDP socket first. |
| Openers | No answer shows one, so the test reads the stopped stores. |
| A record that began with 0.5's files | A cluster that 0.6 made has none. A third fixture has only that record, in 7 kB, where a whole upgraded cluster would take 700. |

The lock between runs was a UDP socket on the first node's port. Since nodes take datagrams, that would have kept them from that node, so the lock has moved.

Left out: the files of a `restore --fetch` that has not ended, which only the same release finishes, and the ticket keys' later use, since they end after eight days.
