# One budget of bytes for everything that a caller makes a node hold

## The problem

One enrolled client could ask for 1 MiB many times and read no reply. In `e2e/budget_test.go` a node without a budget grew from 56 to 1,212 MiB.
The first release's limits counted calls, queue by queue, and none counted bytes.

## The design

A byte is charged from its read until its reply is written: to the connection (3 MiB), the certificate's name (4 MiB) and the node (256 MiB). A connection without credit is not read, so TCP pushes back.
A call's charge also stands for its processor time: 2 KiB for each, 6 more for a search by ID, and 64 more for evidence.

| Limits | Another client's p99 during a flood, on 8-core VMs |
|---|---|
| 4 and 6 MiB; 1 KiB a call | 0.3 to 2.5 s. Part of that was the test's fault: the flooder shared the servers' cores, and the bystander queued behind itself. |
| 3 and 4 MiB; 2 KiB a call; names without credit get a quarter of a loop at most; pinned | Resolves 16 to 35 ms, once 56. Pings 10 to 25. Head reads 12 to 34, once 50. Unread replies 15 to 23, once 71. Reads of 1 MiB 12 to 56. |

The test changed between the rows, so they don't show what the limits gain by themselves.

## What failed

The simulator draws budgets as small as one call, and found two ways to starve:

- Input that had been read was charged, so a backlog could hold the credit that was needed to serve it. The first 24 KiB are now free.
- A large request waited for the whole limit, and one long-held `Follow` kept it out for ever. A quarter of the limit now suffices.

**A failure that we explained away.** The memory test failed once under the race detector, at 583 MiB. We blamed the detector's shadow memory, and exempted that build.
An independent check showed that the figure is Go's own memory, and that a plain build failed too, in 2 runs of 8.
A read is charged a guess of its reply, at first 8 KiB. When a loop lagged, the disk's readers built hundreds of 1 MiB replies before it charged the first.
Built replies now count against the name at once, and the readers refuse more. With a first form of that fix, 0 runs of 11 failed, against 5 of 11 without it.
The exemption is gone. That test catches the fault only in some runs, so `frontend/built_test.go` holds the loops still while replies are built. It found three gaps in that fix:

- Listings, and replies that another node had built, were not counted. Every reply that is larger than its call's charge now is, where the call ends.
- A reply that had been built was kept however many waited. It is now dropped at once.
- The node's limit refused everybody, so 16 names could get all others refused. Now a name with nothing waiting may have one large reply, until half of the node's budget is built, and a reply within its charge always gets through.

**One shard's outage held up the others.** A call that finds no leader is parked for 2.1 s, and keeps its credit. With 3,000 commits for a leaderless shard on one connection,
a commit to a healthy one took 508 ms of simulated time. The simulator missed it because it checks progress only after the faults have ended.

| Option | |
|---|---|
| Give parked calls their credit back | They still take memory, which a flooder could then hold without limit. |
| Park nothing beyond a share of the credit | A rotation or a handover parks all of a gateway's calls for a moment, and a refusal costs them a pause. |
| **The same, once the shard has served nobody for an election time-out** | Chosen. The share is half of a connection's credit for each name, and an eighth of the node's budget in all. That commit now takes under 100 ms. |
