# An archiver that keeps up from far away

## The problem

The [first archiver](archive.md) asked a shard for one page of 1 MiB at a time, and wrote one segment of 12 MiB at a time. 20,000 commits of 1 KiB a second are 30 MB/s of pages.
From 60 ms away it read 29 MB/s of three shards. With a bucket that takes 200 ms for each write it made 17 MB/s, and with both 14. So it would have fallen behind for good.
A segment was meant to be one request, but was larger than a part of an upload, and so took three in turn.

## The limits

| Limit | Rate |
|---|--:|
| One page for each round trip of 60 ms | 17 MB/s a shard |
| One TCP connection over 60 ms, with Linux's default of 4 MiB for its send buffer | Under 70 MB/s |
| One segment of 12 MiB for three requests of 200 ms | 21 MB/s |
| 14 objects of 4.5 MiB at a time, at 200 ms each | 330 MB/s |
| The follower's processor time, as measured: TLS, two hashes, compression and copies | 160 MB/s a core |

## Reading ahead

| Option | Verdict |
|---|---|
| Larger pages | No. Reading, sending and checking would still take turns, and a connection's budget is 18 MiB. |
| Each page names later positions | No. The node would scan all records twice, and the follower would wait a round trip for each new list. |
| **The follower guesses how many entries fill a page** | Chosen. It asks for up to 12 such stretches at once. A page may be twice the guess, and an ordinary call fills any hole. In one base of 352 pages, 6 left a hole. |

Some stretches lie beyond the shard's end, and fail cheaply. That is what gives a busy shard its cut. One page at a time, a shard that gains more than a page in a round trip would never have given one.

Two things were safe only because pages were read in order:

- **One history.** A call carried the last page's bookmark, which a shard that was rolled back refuses. A call that is sent ahead has none, and bookmarks are sealed with random nonces.
  So a page now has a keyed hash of the bookmark's records at its start and at its end, and those must match.
- **A cut has its heads' contents.** A page that is read after the cut that follows it may lack contents which a later entry has replaced. Each page now names its shard's checkpoint, and a cut that was read ahead must reach all of those.

The reader applies both rules too. Pages also take the client's shortcuts to the leaders now. That keeps them off the links on which nodes forward commits, and gives the follower one TCP window for each leader.

## Writing side by side

| Option | Verdict |
|---|---|
| Segments of up to 64 MiB, if the last write was slow | Built, and dropped. See the table below. |
| Upload the next segments' parts early, and complete each in turn | No. One request of 200 ms for each segment remains. |
| **Annexes** | Chosen. A round uploads each 4 MiB of pages as an object of its own, and the segment that ends the round has their hashes. |

A follower that is killed leaves the annexes of up to two rounds, until their base is deleted. One that loses a race deletes its own.
The hourly check of a base first went by names alone, and so missed a lost annex if such a leftover had the same number. Reading every header would take a request for each second of the base's life.
Only a stint's last annexes can be left over, so the check now reads headers backwards from those until it finds one that the stint has written. That is one to three for each stint.

These are single runs of `benchmarks/distant-archive.sh` with three shards, with all processes on six cores of a busy machine. The base has 510 MB of pages, and each time includes the start.

| Seconds, and the follower's memory | Before | Read-ahead, shortcuts and larger segments | With annexes and compression in place of larger segments |
|---|--:|--:|--:|
| Nearby, to a directory | 2.5, 121 MB | 1.6, 177 MB | 1.6, 230 MB |
| Nearby, to a bucket | 4.5, 147 MB | 4.0, 243 MB | 2.8, 336 MB |
| Nearby, to the slow bucket | 28.8, 170 MB | 11.5, 466 MB | 4.4, 380 MB |
| 60 ms away, to a directory | 17.5, 112 MB | 8.1, 314 MB | 6.8, 208 MB |
| 60 ms away, to the slow bucket | 36.4, 147 MB | 14.5, 546 MB | 7.7, 235 MB |

With one shard, nearby, in turns: 3.0, 4.6 and 3.1 s became 1.5, 1.4 and 1.2 s.

A trace then showed a stall of a second at the end of some rounds. The next round took the page under way for a slow one, found nothing else to do, and rested. The table is from before that was mended.

## Compression

A receipt repeats its request's ID, name and hashes. These are the sizes of one segment of each kind, and the rates on one core:

| | Contents of 100 bytes | Contents of 1 KiB |
|---|--:|--:|
| Zstandard, fastest | 66%, 211 MB/s | 87%, 484 MB/s |
| The same, without entropy coding | 66%, 342 MB/s | 87%, 590 MB/s |
| Zstandard, default | 65%, 109 MB/s | 87%, 208 MB/s |
| **S2** | 70%, 1,038 MB/s | 89%, 1,485 MB/s |

A commit now takes about 280 bytes beside its contents, in place of 440. The rest is hashes, nonces and a wrapped key, so contents under 280 bytes still take more than twice their size.

## The reader's memory

An archive has no heads, so its reader remakes them. `BenchmarkAssemble` does that for one shard with two versions of each object. These are single runs on a busy machine:

| Objects | All in memory | At most 262,144 in memory |
|---|--:|--:|
| 1,000,000 | 513 MB, 7.4 s | 253 MB, 11.4 s |
| 10,000,000 | 5,368 MB, 93 s | 450 MB, 128 s |

The others go to a temporary Pebble database, whose merge operator joins what two stretches of records say of one object. Sorted files of our own would have grown with the history, unless we had written a compaction too.
A command that is killed leaves that database in `TMPDIR`, until the next one that needs such a database finds it unlocked, and removes it. Files without names would leave nothing, but Pebble would need a file system of our own for those. A node still holds all the heads of a seed while it takes that in.
