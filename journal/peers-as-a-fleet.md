# The peers as a fleet

**Valkey serves our fleet at 90,000 to 100,000 commits/s, and at 110,000 behind gateways that group its commits.** So twice the best peer is at least 180,000/s.

## The problem

Every earlier comparison gave the peers a few connections that batch, without TLS. Our job is 60,000 appliances, each with its own connection and one commit at a time.
We expected the peers to do far worse at that job, since they would lose their batches and pay for TLS. That was right for all but Valkey.

## The job

It is that of [valkey.md](valkey.md): compare the head and the fence, refuse a used ID, store the contents and a record, and answer once two of three copies are synced.
Each client has its own key, certificate and mutual TLS 1.3 connection. The load is Ledgerlock's own code, in four processes with five cores each. Servers, poolers and gateways share 12 cores, and each process may open 20,000 files.

Each run checks that an old head, an old fence and a used ID are refused, and afterwards compares every object and the number of records with what was acknowledged.
We also stopped both of a Valkey primary's replicas for 1.5 s. Its clients' commits then took up to 1.5 s, so skipping replies, below, does not skip the wait.

Wherever there was a choice, the peer got the easier side. Clients connect straight to their primary or leader, servers replicate without TLS, no rights are checked, and there are no keep-alives.

## Valkey alone

A commit is one packet, with a function call and `WAITAOF`. One turn of Valkey's loop syncs its log once for all clients, so it keeps a group commit.

These are single runs of 2 s on the quiet machine, one rate after another on one cluster. Each cell has p99 in ms, and the servers' µs a commit. The two blocks are from different machines, and the second has huge pages.

| Primaries | Setting | 60,000/s | 90,000/s | 120,000/s | The most that it did |
|--:|---|--:|--:|--:|--:|
| 8 | A reply to each command (`one-reply:0`) | 27; 128 | 192; 101 | 861; 92 | 102,000/s |
| **8** | **One reply** | | 26; 91 | 132; 77 | 125,000/s |
| 8 | That, without `WAIT` (`wait-first:0`) | 17; 103 | 37; 89 | 97; 77 | |
| 6 | | | 248; 89 | 1,065; 87 | 95,000/s |
| 12 | Without `WAIT` | | 27; 92 | 58; 83 | 130,000/s |
| 4 | `io-threads:2` | | 386; 99 | 748; 83 | 112,000/s |

- **One reply is the largest gain.** The function's reply, `WAIT`'s and `WAITAOF`'s are ready at different times, so each is a packet. With `CLIENT REPLY SKIP` before the first two, and a `GET` of the record after the last, there is one.
  The client library that we use can't do that, so the client speaks the protocol itself. On two cores and tmpfs, with 2,000 clients, it took saturation from 26,000/s to 42,000, and the CPU from 76 µs to 47.
- **`WAIT` before `WAITAOF`** makes no clear difference on a busy primary, where the next commit asks the replicas again. Without it, the last commits before a lull wait for a second. It stays.
- **Huge pages,** for Valkey's allocator and for OpenSSL's, took 12,000 clients on two busy cores from 53 and 55 µs to 49 and 47. Valkey turns them off by default because of its forks, and these runs have none. The quiet machines differed by more than that gain.
- **`hz 1`,** so that it looks after idle clients less often, gained nothing: 55 and 49 µs.
- **A primary's one thread is the limit,** so fewer than eight are too few, and I/O threads don't make up for that. Twelve are about as good as eight.
- A primary's profile is flat: 43% in the kernel, 36% in Valkey and 14% in OpenSSL. No function has 4%.

## Behind gateways

We know of no ready-made proxy that merges commits and waits for their syncs. But somebody who ran this fleet on Valkey or PostgreSQL could write one, so we did, in about 100 lines of Go.
Four processes hold the connections, and hand each commit to the same grouping client that the comparison over a few connections uses. Each talks to one primary.

| Primaries | Setting | 90,000/s | 120,000/s | 140,000/s | 150,000/s | 165,000/s |
|--:|---|--:|--:|--:|--:|--:|
| **4** | **Four connections and two threads for each gateway** | 18; 85 | 28; 73 | | 106; 64 | |
| 4 | At least 3 ms between groups (`round-us:3000`) | 17; 82 | 129; 72 | | 208; 69 | |
| 4 | That, with three threads | 16; 87 | 25; 78 | | 198; 69 | |
| 8 | At least 3 ms between groups | 21; 99 | 40; 84 | | 173; 70 | |
| **4** | **On another machine, with huge pages and a heap that seldom collects** | | | 53; 71 | | 257; 72 |
| 4 | That, with two connections | | | 60; 66 | | 157; 65 |
| 4 | That, with eight connections and three threads | | | 85; 72 | | 150; 66 |
| 2 | That, with four connections | | | 983; 69 | | 2,140; 73 |

A gateway with event loops, like a node's, would be somewhat cheaper again. We did not build one.

## Runs of 15 s

Each is a fresh cluster, and the systems took turns on one machine, at `c5a2d058`. Cells have p99 in ms.

| System | 90,000/s | 100,000/s | 110,000/s | 120,000/s | 130,000/s | 140,000/s | µs a commit |
|---|--:|--:|--:|--:|--:|--:|--:|
| `valkey-fleet` | 31 | 54, 28 | 79 | | | | 79 to 90 |
| `valkey-fleet/primaries:12` | | | 53 | 67 | | | 86 to 91 |
| `valkey-gateway-fleet` | | | 36 | 62 | 59 | 270 | 72 to 78 |

The misses are narrow, so on a quicker machine each may hold 10,000 to 20,000/s more. No rate has had three runs.

## PostgreSQL, NATS and etcd

These are single runs of 2 s on the quiet machine. None came near Valkey, so we tuned them no further.

| System | Rate: p99 in ms; µs a commit |
|---|---|
| PostgreSQL behind the gateways, one primary | 60,000: 12; 136. 90,000: 115; 105. It did no more than that. |
| **The same with two primaries, and 3 ms between groups** | 60,000: 11; 118. 90,000: 100; 102. It did at most 112,000/s. |
| **NATS, four servers and four streams** | 15,000: 62; 480. 25,000: 440; 335. 35,000: 173; 252. |
| NATS, twelve streams | 25,000: 147; 289. 35,000: 603; 286. 45,000: 218; 212. |
| **etcd, four clusters** | 10,000: 96; 1,027. 18,000: 1,203; 700. It did at most 20,000/s. |

- PostgreSQL's gateways did not yet have their large heap, so their own collections may be the 100 ms at 90,000/s, where p50 was 9 ms.
- Three NATS servers or etcd leaders can't hold 60,000 connections within the limit on files, so there are four.
- etcd's heads went unchecked in that run. At its highest rate it turned calls away with an error that the client did not yet retry.
- **PostgreSQL behind PgBouncer** 1.18 has only run small: 2,000 clients on two busy cores and tmpfs saturated at 6,600/s, and 298 µs a commit. That bounds 12 cores at about 40,000/s.
  Each commit is a transaction of its own, which saturated at 25,000/s over a few connections. Each pooled connection prepares the statement once.

## In turns at 100,000 a second

Each has three runs of 15 s, on one quiet machine, with the load of `56a4fa2f`. No answer was wrong.

| System | p99, ms | Server CPU for a commit, µs |
|---|--:|--:|
| `a6a137e1` | 762, 48.5, 38.6 | 95, 89, 88 |
| `56a4fa2f` | 30.3, 30.3, 29.3 | 83, 80, 80 |
| `valkey-fleet` | 49.9, 29.7, 28.1 | 87, 81, 81 |
| `valkey-gateway-fleet` | 52.2, 28.1, 21.5 | 88, 82, 80 |

At 115,000/s none met 50 ms three times. That was on another machine, whose host took 41, 25 and 12 core-seconds from the three turns.

| System | p99, ms | Server CPU for a commit, µs |
|---|--:|--:|
| `0f70f0b8` | 1,174, 32.7, 42.3 | 88, 74, 76 |
| `valkey-fleet` | 196, 138, 45.5 | 80, 77, 74 |
| `valkey-gateway-fleet` | 187, 221, 30.8 | 81, 78, 73 |
