# Watching: the client's node holds the watch, and answers once

Timings are from a machine that other work shared. [watching-measured.md](watching-measured.md) has the commands.

## The problem

60,000 watchers are idle nearly all the time, some on metered links. A commit must reach 10,000 of them within 250 ms,
and cost nothing if nobody watches. The hard part is that silence has two meanings: nothing has changed, or something on the way has broken.

## Where a watch waits

We weighed these on paper, and built only the last.

| Option | Why not |
|---|---|
| Forward each watch to the shard's leader, as a long call | The contents cross between nodes once for each watcher. The router is made for calls that end within seconds: 60,000 held ones would take half its budget. |
| Serve it from the node's own replica | Beyond three nodes, most have no replica of a given shard. A follower also hears of a commit only with the next entry or heartbeat. |
| Every node follows a log of all changed names | Each commit would cost work on every node, watched or not. |
| The client's node holds it, and tells the leader which objects it cares about | Chosen. An unwatched commit costs the leader one look-up, of 28 ns. |

The leader reports only that a head has moved. The node then makes an ordinary read, once for all its watchers with that head.
That costs a second log entry, and one watcher still has a version 3.2 ms after the `Put` began. In return, watches have no rules of their own for
commitment, retention, splits or revocation.

## One reply for each request

A stream needs a queue for each watcher, a limit, and a way to resume after the limit is hit. A watch that is answered once, and then asks again from its
new head, needs none of them, and resuming is the only path there is. The price is one small request for each reply, and a round trip between two replies.
A watcher that falls behind gets up to 256 versions in one.

## What makes silence mean something

Each hop vouches for the next.

- A watched shard's leader commits an empty entry every six election time-outs, and tells the nodes. Heartbeats would not do: a superseded clone
  answers them, and a deposed leader then goes on believing that it leads. `scenario.TestWatcherLeavesALeaderThatIsDeposedUnawares` stages that.
- A node that has had no such word for 20 election time-outs ends its watches of that shard.
- The client pings its node once a minute, however many watches it has. That is all that crosses the metered link: about 15 KB an hour, with TCP/IP headers.

The library's ordinary calls back off for at most 400 ms, since they are owed a verdict. A fleet of watchers must not do that through a long outage, so a watch tries for 5 s, and then pauses.

## What we got wrong

"Bounded for each watcher" was not bounded. Each connection copied its reply into its own buffer. With 1,500 stalled watchers of a 1 MiB version, the three nodes
peaked at 720, 678 and 656 MiB (`watchers -watchers 1500 -size 1048576 -stall 3s`). Pacing the sends would have let slow readers hold up the rest. Now a frame can end in
bytes that many connections share, and the same run peaks at 77, 83 and 168 MiB. Watchers of different objects still hold a reply each, as readers do.

A profile of the 10,000-watcher run shows mostly system calls: the node writes the reply and reads the next request. We left that as it is.

## Listing

The client asks for a range of hashes, and the shard that owns its start says how far it reaches. So the client needs no map, and a split only divides a range.
The store keys objects by name, which gives prefixes and order for free. Objects changed since the last checkpoint are only in memory, unsorted, and each page
searches them all, outside the store's lock. A sorted index would make pages cheaper, and every new object's commit dearer. 60,000 objects list in about 0.1 s, and 600,000 in 2.2 s.

## A crowd asks again later

A node's loop reads each watcher's next request while it is still answering the others. The write takes 15 µs and that read 13, and the watchers' own work divides alike. So the last watcher waited for both.
The answer to a crowd now names a pause, of 40 µs for each watcher, before the next request.

25,000 watchers of one object, on three nodes with five cores, and the watchers on seven. That is 60,000 for twelve cores. Each figure is a run of 12 commits, on a shared machine.

| Pause for each watcher | A watcher's p50, ms | The last watcher: median, ms | Worst, ms | Unrelated commits' p99, ms |
|---|--:|--:|--:|--:|
| None | 183, 185, 196 | 339, 359, 370 | 526, 433, 482 | 23, 26, 27 |
| 20 µs | 144, 137 | 380, 337 | 538, 484 | 26, 27 |
| **40 µs** | 148, 125 | 269, 233 | 666, 435 | 30, 24 |

20 µs, the cost of the write alone, ended before the node was done. The worst round did not improve, and we have not traced it. The watchers' processes are busier than the nodes.
The price is that a second commit just after the first reaches the first watchers later, by up to the pause. A stream would need no request at all, but it needs the queues that we avoided above.

Unrelated commits had 130 to 190 ms in the first release. The [event loops](event-loops.md) mended that, since a loop sends 64 answers between its other work.
