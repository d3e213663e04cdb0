# Following a prefix

## The problem

[Reading records](reading-records.md) gave an admin a cursor. A follower of a prefix needed four more things: to wait without waking idle shards, to notice a rollback, to learn nothing of the contents, and to leave the node to commits however many followers there are.

## Waiting

Each page cost an entry, because `Store.End` left out the last one, which may be half applied. The machine now says when an entry is finished, so a page needs only a ReadIndex.
That had to come first: two followers that are woken by entries, and whose pages make entries, would wake each other for ever.

| Option | Verdict |
|---|---|
| Hold the call for a page until there is one | Not built. A connection is charged the size of its last reply for each such call. After one large page, a few calls held at idle shards would use up its 3 MiB, and stop the busy shard's. |
| The watch registry | Not built. It commits an entry every six time-outs, so no shard would be dormant. |
| A separate call that only waits | Chosen. It costs a round trip, needs no signature, and never reaches the replica. |

A shard answers its waiters at most every 25 ms. The first version's goroutine ended as soon as it had answered them all, so a lone follower was not paced.
The link took a held call for a slow node, and would have pinged it and sent the call again after 2 s. It now knows such calls. An idle follower of 64 shards used 20 ms of processor time in 10 s.

## Noticing a rollback

After a false word for the anchors, two histories share positions. A cursor at entry 100 of the old one would skip the new one's entries 90 to 99, and say nothing.

| Option | Verdict |
|---|---|
| The follower keeps every head, and checks `previous` | The cursor would grow with the objects, and a skipped version shows only if its object changes again. |
| The entry's term | Terms are used again after a rollback. |
| A running hash of the log | It adds to each commit, and would have to be stored for each entry. |
| A bookmark: the position and digest of the last record before the cursor | Chosen. The check reads a row or two, and commits pay nothing. |

After a split only one half has the marked record, so the bookmark also holds the hash of its object's name. That would let a follower test guesses at names outside its prefix, so it is sealed under the cluster's secret.
Marking only the follower's own records needs no seal, but the check would then scan everything since a quiet prefix's last version.

One mark [was not enough](bugs/bookmark-misjudges-dropped-records.md) under a history retention. It still can't notice a rollback once that has passed the cursor itself, which the follower is told by a gap. Nor can it know of lost versions that the follower never reached.

## What a follower may know

The first plan was to send receipts, since digests are salted. But the salt comes from an object's secret, which never rotates, so a reader that was later cut down to following could test guesses.
A writer may also make its ID from the contents. So a follower gets a summary with no digest, binding or ID. The version's hash is safe, since it covers the binding, and so the random ciphertext.
The price is a parse and a SHA-256 on the node for each version and follower.

Any client could read the root of a rollout's plan. That now takes a right to read something.

## Many followers

One goroutine on each node makes all followers' pages. Names take turns, and it rests for three times as long as it has worked, counting 100 µs more for each page.
A node also accepts only 2,048 waits and 2,048 calls for pages, since forwarded calls take room that commits need. A follower beyond that polls once a second.

## Figures

The command is `go run ./followers 0 1 command gateway 1000` in `benchmarks/`, run three times, at 20,000 commits a second on 6 shards.
Nodes, anchors, the load and the followers all shared three cores of a busy machine, with their files on tmpfs. Every run committed 19,930 to 20,130 a second.

| Followers | Commits' p50, ms | Their p99 | Lag's p99, ms | Catching up, thousands a second |
|---|---|---|---|---|
| None | 10, 7, 17 | 38, 30, 160 | | |
| One, by the library | 12, 13, 15 | 47, 49, 72 | 62, 63, 79 | 425, 550, 341 |
| One, by the command | 9, 20, 24 | 31, 87, 112 | 55, 97, 114 | 116, 111, 107 |
| One, by the gateway | 12, 30, 22 | 47, 136, 113 | 128, 252, 195 | 108, 82, 85 |
| 1,000, each of all objects | 18, 31, 40 | 81, 225, 188 | They fall behind. | |

One follower's cost is below that machine's noise: the servers took 77 to 83 µs for a commit without it, and 68 to 81 with it. A thousand made the median two to four times as long, and this setting can't tell how much of that is their own process's use of the same cores.
In one more run, 20 followers of everything were 2 s behind at the median, so about that many is the limit there. Followers of the same prefix could share pages, which was not tried.
The figures for the command and the gateway include decoding their JSON.
