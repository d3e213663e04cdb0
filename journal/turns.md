# Turns for the writers of a busy object

## The problem

A writer 40 ms away made no commit in 15 s while a near one wrote 40 times a second. Each refusal brought a head that had moved again
before the next attempt arrived. With 64 near writers the winners were a lottery: p50 was 53 ms, and p99 over 3 s.

No check saw it. Every simulated link had the same latency, and the checker asks only that calls end once the load has stopped.
`scenario/turns_test.go` now gives each writer its own round trip, and holds every write to the bound, in virtual time.

## The choice: a refusal is the request for a turn

The leader keeps the object for a writer that has just lost, and holds all other commits and Opens before the log, in order.
Each goes to the log in its turn, and if it is refused there it keeps the turn for its next attempt.

| Option | Result |
|---|---|
| A lease in the log | Not built. It would change how entries are applied, and cost an entry for each turn. |
| Only a call that asks for a turn | Not built. Clients of the first release never ask. If they passed the line they would starve it, and if they waited in it their attempts would always be stale. |
| The leader moves a Put onto the new head | Impossible: the binding covers the expected head. |
| Turns from refusals alone | Serves every client. An Update then needs a refusal, a read and a commit in its turn. |
| That, and an Update's read waits in line | Chosen |

These are `bench --contenders 64` for 5 s, with three nodes and three anchors on six cores, on a machine that other work shared. Each is one run, or two where there is a range.

| | Updates a second | p50, ms | p99, ms |
|---|--:|--:|--:|
| The first release | 213 to 227 | 53 | 3,150 to 3,370 |
| Turns from refusals, passed on when the holder's commit is decided | 119 | 525 | 664 |
| Passed on when that commit is admitted, so the next request shares its entry | 159 | 404 | 446 |
| The read waits in line too | 316 | 195 | 250 |
| The same nodes, with clients of the first release | 146 | 441 | 474 |

I expected turns from refusals to match the old rate, since each has as many entries as a round of the lottery. They fell a quarter short, so the read's token was added.

The distant writer now makes 153 commits in those 15 s, and its longest Put takes 168 ms.

Fairness costs throughput when writers are far away, because the object is idle during each one's round trip. With 54 near writers, 8 at 40 ms and
2 at 200 ms through delaying proxies, half of them Updates, the object went from 290 commits a second to 88. The p99 of the near ones went from 5.6 s to 1.2 s,
and of those at 40 ms from 9.9 s to 1.6 s. Those at 200 ms had made one commit between them, and now made 14, within 2.3 s. One round of all turns is about 0.9 s.

## How long a turn is

A fixed length either starves a satellite link or makes a frozen neighbour expensive. So the client asks for 200 ms, two round trips and the time of its Update's
function, and doubles that from its third attempt on. A client that doesn't say gets 250 ms, doubled with each attempt. The leader needs no memory of lapsed turns, and allows at most 5 s.

The first guess was three round trips, by the link's estimate. That failed for an Update at 600 ms, which took eight: where TCP's handshake is answered nearby,
as by a proxy, the estimate starts at half the truth. An Update now times its own read.

## Writers without an ID that lasts

A session's or a plain Commit that waits in line is stale when its turn comes. Its caller's next try has a new ID, so it would go to the back for ever.
All such requests of one name therefore count as one writer, which keeps the turn for 50 ms after a closure. That serves near callers, which were the ones that could win before.
A distant compare-and-commit loop still loses. Giving it a full turn would make each closed Commit that is never repeated cost everyone 200 ms or more.

## A writer that is turned away

At first any answer without a statement kept the turn, on the guess that the same request would come again. But a request that is too old, invalid or over its quota never does,
so each left the object idle for 250 ms. The simulator found it in 3 of 3,200 seeds, whose history retention was shorter than three such waits: every ID had grown too old
by the time of its turn, and so made the next one wait too, for good. Any refusal by status now ends the turn, at admission or in the log. Only a request that needs new wraps keeps it.

## A writer that queues behind itself

A full-disk test once made no commit for 90 s on a badly overloaded machine. Its writers gave each `Put` 2 s. We could not tell from its logs why, but reading the rules showed a trap, which a scenario then confirmed.
A call that is given up still waits in line. When its turn comes it is refused, since its client never learned the head, and it then holds the object for a try that never comes.
If that turn is longer than the caller's time-out, abandoned calls arrive faster than they leave. In the scenario, two time-outs were enough: none of the next 37 calls committed, with no other writer and no fault.

| Option | Outcome |
|---|---|
| The request carries its deadline | Exact, but no help to clients of the first release, or to calls that are cancelled |
| Drop a name's waiting writers when it sends a newer one | Many live writers can share a name |
| **After two lapses in a row, a name's waiting writers go through without holding the object** | Chosen. One of them that is still alive loses an attempt, and joins the line again. |

That ended the endless stall, but the same test failed again. This time we logged each call. While some writers committed steadily, others on the same connection timed out six to ten times in a row:
a turn for 256 KiB on a starved machine is over 2 s, so two lapses still cost several calls. A `Put` now asks for at most a quarter of the time that its context has left.
The simulator's contexts have no deadline, so only a scripted case covers that rule.

## Abuse and memory

Only a client that may write the object can hold a turn, and it could already fence or overwrite everyone. A name that has had the object for 5 s goes behind all other names,
so twenty writers of one name that each hold it for 3 s delay another by 7 s, and not by a minute.

Waiting calls stay charged to their connection. If they could take all of its credit, the node would stop reading it, and the attempt that the line waits for would be stuck behind them.
So a name may have 1 MiB waiting, an admin 8 MiB and a node 16 MiB. Beyond that a call is told to come back. Letting it pass the line would let a near flood win again.

A commit to an object without a line costs two atomic loads, or two look-ups under a mutex while any other object of the node has one. The table's task starts with the first turn.
