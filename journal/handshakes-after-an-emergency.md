# The handshakes after an emergency rotation

**Clients that have no call to make now spread their handshakes over a time that the cluster states. Before that, an emergency rotation kept the network of 900,000 full for as long as we watched.**

## The problem

We added an emergency rotation to [the return of 900,000](return-of-a-million.md#with-watches-that-need-no-connection), 30 s after the lost site was back. About 760,000 of the watches had [leases](watches-by-lease.md).
Each found its ticket refused at its next renewal, and dialed. So all dialed within 28 s. An idle client's check-in does the same.

| On the four hosts that we read | Before | In the first 30 s | After 70 to 130 s |
|---|---|---|---|
| Packets a second, in and out | 21,000 to 44,000 | 88,000 to 158,000 | 86,000 to 164,000 |
| Ledgerlock's share of the cores | 18 to 23% | 19 to 29% | 14 to 17% |

The nodes ran out of sockets within 4 s, and those whom they turned away dialed again. Three hosts had each sent 3.9 to 5.3 million SYN cookies, and accepted 0.4 to 0.6 million connections since they were started.
New connections between the nodes timed out, and 2 minutes later the cluster was still not healthy. We stopped there.

## The options

| Option | Outcome |
|---|---|
| A lower pace in the node's listener | The SYN and the `ClientHello` come before the node has a say, and they were the load. Not built. |
| A time in the refusal | Anyone can forge a refusal, and clients of 0.6 take only one of 17 bytes. Not built. |
| Slower renewals | A NAT would forget them. |
| **A time that the node has stated earlier, in an authentic reply** | Chosen |

The time is the fleet's size over 100 handshakes a second for each core, which is about a tenth of what those can do. It heeds the operator's [limit on packets](stated-gap.md) too. For 900,000 on 96 cores that is 94 s.
A renewal, a check-in and the redial of an idle client wait for a random part of it. A caller's own call does not, and its connection ends the wait.

## At full size

We ran that timetable again with `29e8f0c6`, on other machines. The cluster got over it: the 140 s after the rotation had 2,001 verdicts a second of the 2,000 that were offered, with a p99 of 1.1 s and a slowest call of 13.7 s.
The fleet made 789,000 handshakes, and eight hosts had 34,000 to 65,000 packets a second from the 20th second to the 80th. Two nodes still turned clients away for a while, and the status had no problem left after 55 s.
That build also had [the new policy of tries](one-bucket.md), so the gain is not this change's alone.

## What it costs

After an emergency rotation, a leased watch hears of no change for up to that time and a renewal's. It reports trouble meanwhile, and its agent may show as off.
