# Event loops in place of a goroutine for each connection

## The problem

The first release gave each connection a reading goroutine, a writing one and their buffers, and passed each call through a signer's task.
Over 24 connections that is cheap, because every wake-up carries a batch. A fleet has one request on each connection, so it pays for every hand-over.
It took between 20,000 and 50,000 commits/s, and at 80,000/s its p99 was 1.2 s. Nothing bounded what one connection could make a node hold, either: see [the byte budget](byte-budget.md).

## The options

| Option | Result |
|---|---|
| Keep the goroutines, and add limits | Not built. Each limit would have needed its own way to wait, and the hand-overs would have stayed. |
| gnet or nbio | Not tried. Each owns the loop, and nbio brings its own copy of TLS. The simulator must run the same loop, and we want the standard `crypto/tls`. |
| **Our own epoll under unmodified `crypto/tls`** | Chosen. The handshake runs on a goroutine, and a loop then adopts the socket. The simulator and other systems get a driver made of tasks, behind the same interface. |
| Raw `recvfrom` and `sendto`, without telling the scheduler | No gain, so it was removed. At 240,000/s: 38 µs a commit without, 38 to 39 with. A fleet at 90,000/s: 104 without, 110 with. |

Go's own poller watches each loop's epoll, once at a time. So a busy loop is not woken for each packet, and an idle one holds no thread.
A loop reads, admits, signs and writes. That deleted the signer's task, and two files that ordered and shared replies.

Calls and their buffers are reused, which invites a pointer that outlives its call. `Poison` overwrites an answered request in the simulator and under the race detector, so such a pointer fails a test.

**How many loops.** At 240,000/s two were slightly better than three. A fleet at 90,000/s had 104 µs and p99 60 ms with one, against 104 to 110 µs and 69 to 132 ms with more. We kept one for every three cores.

## What it gained

These are for the whole rebuild, on 12 cores. We did not measure the loops apart from [the pace](pacing.md), [the move to the leader](moving-to-the-leader.md) and [cheaper anchors](cheaper-anchors.md), except as those entries say.

| | `9e0e394` | Now |
|---|--:|--:|
| 20,000/s over 24 connections, µs a commit | 341 to 350 | 271 to 283 |
| A fleet at 20,000/s, µs a commit | 453 | 344 to 359 |
| A fleet at 80,000/s, p99 in ms | 1,200 | 31, 38, 49, 166 |
| Servers' memory for each connection, KiB | About 38 | About 27 |

A fleet saturates at about 101,000/s, at 101 µs. A connection has about 10 KB of live heap. Parsed certificates were 44% of its objects, and are now dropped after the handshake.
Before that, marking took 50 to 75 ms for each 5,000 connections. `GOGC=300` gained nothing for a fleet at 90,000/s: 103 µs, p99 89 ms.

## What an independent review found

- A request that arrived with the Hello was never read, if its name had no credit just then. TLS had already taken the bytes, so epoll had nothing to report.
- The portable poller forgot that a paused connection had ended.
- Bytes that TLS wrote by itself could make a loop spin.
- A paced loop read a forwarded 1 MiB commit so slowly that it was recalled for ever.

A black-box check under faults then found an older fault in the client. With one link cut between two nodes, replies from other shards kept clearing its decision to leave.
It now leaves when a call is refused after a second or more, and only that object's success clears this. The slowest call fell from its deadline of 12 s to 3.0 s.

## Wrong guesses about the measurements

- **Runs of 5 s promised 240,000/s, and runs of 15 s missed 175,000.** We suspected garbage collection. Counting the disk's writes each second settled it:
  930 MB/s at 200,000/s, and after about 12 GB a fall to 470 MB/s, with writes waiting 60 ms. So the next gain must come from fewer bytes: a commit writes 4.7 KB, and three copies of its contents are 3.1 KB.
- **Data on tmpfs is no control for that.** It cost 50 µs against 40, and missed too.
- **At 20,000/s, p99 rose from 10 ms to 28, and we suspected the server.** Blocking calls had 10 ms on the same servers. The load used one pipeline for 30,000 calls a second.
  With one for each 4,000, p99 is 9 to 11 ms, and a fleet's fell from 26 to 29 ms to 16 or 17. Our reading is that few verdicts share a signature at low rates, and a pipeline checks them on one goroutine.
