# A hundred tries in five minutes

**A client that is cut off spends nearly all of its tries in the first two minutes, 1.43 s apart. Callers whose outage ends in the next three wait for up to about 20 s.**

## The problem

A client that was cut off dialed about once a second, often two or three addresses at a time, for as long as a call waited. A revoked one shook hands for every call.
Two goals pull against each other. Five minutes of outage may cost at most 100 tries. And after the two-minute cut of `partition-storm`, callers in doubt should have their verdicts within 1.5 s.
Nothing tells a client that the network has healed, so the wait after a heal is the gap between its tries.

## Options

These figures are arithmetic, and were not measured.

| Schedule | Wait after a cut of 10 s | Of 2 minutes | Of 4 minutes |
|---|--:|--:|--:|
| Even | 3 s | 3 s | 3 s |
| A bucket of 55, refilled every 6.7 s | 1.1 s | 6.7 s | 6.7 s |
| A twentieth of the time so far | 0.5 s | 6 s | 12 s |
| **1.43 s for 91 tries, and the rest spread evenly** | 1.5 s | 1.5 s | 22 s |

Only the last meets both goals. It is fitted to them, and the price is the last column: with one node in three gone as well, that wait may double. If outages of two to five minutes matter more, take the bucket.
`TestProbesAndDialsShareOneAllowance` checks the count and the gaps. After five minutes the gap is 3 s, which is the even rate.

## What else it took

- **One dial a round.** A round used to dial the lost node first, and another after it, so that clients returned to their own nodes. That would have halved the rounds. Now a dial that finds the outage over waits 50 ms before its handshake, while the lost node is dialed, or while a probe is sent. A client with a ticket then usually needs no handshake.
- **A second schedule for restarts.** With 1.43 s alone, `TestRequestsThatWaitedThroughAnOutageAreNotClosed` failed: its shard keeps the old key for 2 s after a restart, and one try went to a node out of reach. A refused connection shows that the network is whole, so such an outage gets the third schedule.
- **A greeting is no answer.** We first ended the outage at a node's greeting. But a node greets a revoked client too, which made 200 connections in five minutes. Now it takes a reply other than a denial.
