# Dead connections

## The problem

Four nodes had 1,200 files each, so room for 525 clients, and served 1,500 appliances. That is the manual's sizing: the fleet fits with one node lost.
Every appliance's packets were dropped for 30 s, and its old connection stayed dead, as when a NAT has forgotten it. The nodes held those 1,500 connections until TCP's keep-alives ended them, which left room for 600.
The other 900 appliances waited over six minutes, and `status --strict --quick` passed.

## Measurements

These are single runs of real processes in a network namespace, on three cores of a machine that was heavily loaded. nftables dropped the packets. Each appliance read its head every 5 s.
The times run from the heal to each appliance's first verified head.

| Nodes | Clients | p50 | p99 | Over 60 s | The strict status |
|---|---|--:|--:|--:|---|
| 0.5 | 0.5 | 391 s | 395 s | 900 | Passed until 273 s at least |
| 0.6 | 0.5, so only the tests | 14.7 s | 15.6 s | 0 | Failed from 4 s to 12 s |
| 0.6 | 0.5, with the drop in the node's own firewall | 14.5 s | 16.3 s | 0 | Failed from 4 s on |
| 0.6 | 0.6, so replacements too | 2.5 s | 7.9 s | 0 | Failed from 4 s on |

Twelve seconds after the last return, the 0.6 nodes held about one connection for each appliance, and the status passed. Each status was answered within a second.
Most of what is left is the test's 8 s, and the client's own budget of one speculative handshake in 7 s.

## The options

| Option | Verdict |
|---|---|
| A new connection ends the others of its name, or of its process | It is a guess. A name may have many live processes, a process has several connections, and a clone must stay visible. |
| A full node ends its quietest connection for each newcomer | A cluster that really is too small would churn for ever, and live agents would look off. |
| Shorter keep-alives | Every metered link would pay all the time, and a proxy answers them. |
| The client's `Hello`, or its TLS greeting, names the predecessor | This was the first plan, and it is too early. The client keeps a silent connection until the new one has answered a ping, so that it loses no place in a busy node's queue. |
| **A ping names it, once it has been given up** | Chosen. The node numbers each connection in its greeting. Only the same name can end it. A client often returns to another node, so that node passes the number on. |
| The node tests with `TCP_USER_TIMEOUT` | The kernel would end the connection, and the node could not tell that from an agent that has left. |
| **The node sends a notice, and asks the kernel what became of it** | Chosen, since it needs nothing from the client. A client that says so in its `Hello` must also answer, which sees through a proxy. |

Replacing is not enough by itself: an appliance that has lost its power knows no predecessor, and a client can't name one to a node that has no room for it.

A node may be nearly full for good, as after another's failure. So it tests only when a client comes, and tests a connection at most once in five minutes, unless it has had to turn somebody away.

## Presence

A wave excuses an appliance that is off, and an ended connection used to mean that after 3 s. An agent on a slow link may need longer to send its watch on the new one.
Showing it as leaving for longer would not do, since a wave may excuse that too. So a connection that the node has ended is judged as if it were open: online until its heartbeat is overdue. A replacement starts that time again.

## The status

A node's `problem` was the obvious place, but `revoke` does not wait for a node that has one, and a rescue avoids it. So it is a figure of its own.
It is set by a client that was turned away, and not by a full node. In a small cluster one node may stay exactly full while nobody needs it.

## Wrong guesses

- A notice that has been delivered and not answered is not always a dead client: its answer may be behind a slow upload. Arriving bytes now count.
- A packet that the node's own firewall drops never counts as unacknowledged. TCP then only probes, as it does for a peer that reads nothing. One unanswered probe is no sign either, since Linux limits its answers to them.
- A node that woke from a pause judged its tests before it had noticed the pause. The simulator found that.
