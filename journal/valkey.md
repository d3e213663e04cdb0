# Valkey as a peer, and a second look at PostgreSQL

A ratio is only worth its strongest peer. Grouped PostgreSQL was the best that we had, but somebody who wants only a fast, durable
compare-and-set would try Valkey. A first, quick driver saturated at 108,000 to 125,000/s. Tuned, it takes about twice that, and is the peer to beat.

All figures are single runs of 4 s with Valkey 9.1.0 and PostgreSQL 18, with 8,192 calls in flight unless they say otherwise.
**The machine and its disk were shared with builds and tests.** One setting gave 220,000/s and, minutes later, 158,000, so only large differences mean anything.

## The job

A function compares each change's head and fence, refuses a used ID, and stores the head, the contents and a record of the ID.
Every server has `appendfsync always`, and the answer waits for `WAITAOF 1 1`: the primary's fsync, and that of one of two replicas.
The client is valkey-go. The whole load uses 11 to 15 µs a commit at saturation, so a client of our own was not worth keeping.
[benchmarks/README.md](../benchmarks/README.md#the-peers) lists what Valkey does not promise.

## What was tried

Saturated, with the servers on 8 cores:

| Primaries | Connections to each | Group | Thousands a second | Server µs a commit |
|--:|--:|--:|--:|--:|
| 3 | 4 | 256 | 146 | 32 |
| 4 | 4 | 256 | 188 | 31 |
| 4, without `WAIT` | 4 | 256 | 64 | 42 |
| 6 | 4 | 256 | 220, 158 | 31, 37 |
| 6 | 2 | 512 | 172 | 37 |
| 6 | 2 | 1,024 | 108 | 38 |
| 6 | 8 | 128 | 68 | 48 |
| 8 | 4 | 256 | 182 | 39 |
| 12 | 2 | 256 | 181 | 40 |

The runs at 108 and 68 left half of the cores idle, and probably met a busy disk. On 12 cores, with 4 connections to each primary:

| Primaries | Group | Thousands a second | Server µs a commit |
|--:|--:|--:|--:|
| 4 | 512 | 157 | 41 |
| 6 | 512 | 197, 203 | 36, 37 |
| **8** | **512** | 219, 190, 240 | 35, 38, 35 |
| 8, with 16,384 in flight | 512 | 281 | 34 |
| 12 | 256 | 209 | 40 |

- **`WAIT` before `WAITAOF` triples the rate.** At 500/s it also took p50 from 16 ms to 3. Our reading is that a replica answers the primary's question before it has synced what came with it,
  so `WAITAOF` alone waits for some later question. With `WAIT` first, it asks again just after the sync. Durability is the same.
- **One `MGET` and one `MSET` serve a whole group,** and the head has a key of its own. The first driver made three calls for each change. We did not measure this step alone.
- **Several primaries,** because one runs its commands and its fsync on one thread. About two for every three cores was best.
- **No I/O threads.** With `io-threads 2`, four primaries and their replicas on 8 cores fell from 149,000/s to 24,000, at 304 µs a commit.
- **No snapshots and no log rewrites,** which favours Valkey: a real deployment must rewrite its log.
- **16,384 calls in flight,** for every peer. At 8,192 the saturated figure was that limit divided by the latency, with a third of the cores idle.
- We expected copying contents into Lua to be the main cost, and planned to stage them outside the function. The profile is flat: the hash table has 7% and `memmove` 5%, and Lua's largest function under 2%.

The tail is what these runs can't settle. On 12 cores, p99 was 26 ms at 100,000/s, 63 and 91 at 150,000, 58 at 175,000, and 76 and 116 at 200,000; six primaries had 69 and 75 there.
A commit waits for two fsyncs in a row, on a disk that others were using. So `valkey-6` and `valkey-4` stay, to be tried beside `valkey` on a quiet machine.

## PostgreSQL was not at its best

It sent up to 32 statements as one transaction, on each of 32 connections. Larger groups on fewer connections are better, and one statement over arrays is a little cheaper again.
Saturated on 8 cores, in thousands a second and server µs a commit. The runs on tmpfs show the CPU's part without the disk's noise.

| Connections | Group | Form | On tmpfs | On disk |
|--:|--:|---|--:|--:|
| 32 | 32 | Statements (before) | 101; 65 | 64, 64, 98; 81, 72, 65 |
| 32 | 32 | Arrays | 122; 56 | 59; 75 |
| 16 | 128 | Statements | 136; 53 | 76; 67 |
| 64 | 64 | Arrays | | 99; 69 |
| 32 | 256 | Arrays | | 133; 52 |
| **16** | **256** | **Arrays** | 137; 48 | 134; 45 |

The 98, 133 and 134 were taken one after another. With the new setting, p99 was 18 ms at 80,000/s, and 31 at 110,000; the old one had 26 ms at 80,000.
So ratios that were measured against the old setting flatter Ledgerlock, by about a third at saturation.
