# The archive: one signed chain of pages

[A later entry](archive-throughput.md) lifts the limits on the rate and on the reader's memory that this one describes.

## The problem

A backup was full, local and manual, so a fire took everything since the last one. The aim was a copy in a bucket that lags by at most 5 s at 20,000 commits a second, writes at most twice the new bytes,
is made by a process with no key, and can't be edited unnoticed by whoever can write the bucket. [Records](reading-records.md) already gave signed pages that chain. They lacked the wrapped keys, the control group and any date.

## What is archived

| Option | Verdict |
|---|---|
| Leaders upload their Raft entries | No. Nodes would need the bucket's key, and would keep their logs for as long as it is away. |
| A backup as the base, and pages after it | No. A backup is an unsigned transfer from a follower, so it needs a second signing scheme, a second right and a seam between the two. It also can't be resumed. |
| **Pages from position 0, and then on** | Chosen. A base and its changes are one thing, and a killed base goes on where it was. The price is that leaders do the reading, outside the share for background work. |

Heads are not archived. The reader remakes them, and so holds every object's name and head until its shard's last cut.

## Keys: the cut

Values change in place, and a restore needs them as of the same entry as the records. Reading them on the replica's goroutine would put the archive in a commit's path, and a checkpoint is seconds old.
So the leader reads the records, and then the values that were set since the caller's cursor. It calls the page a **cut** only if none of those is from beyond the page's end. Values change a few times in ten minutes, so the next try nearly always succeeds.
Two more races could leave a head without contents, and also end without a cut: a checkpoint beyond the page, after which a retention may sweep, and a split.
Years of keys from feature level 1 take 58 MB, so values come in passes of 1 MiB pages. Only a pass that fits one page can be a cut.

Each range is restored to its own last cut. One cut for the whole cluster would be simpler, but a shard that is down for an hour would then cost every other shard that hour.
What remains: pages after a range's last cut are not restored. So after an outage a shard's backlog counts only once all of it has arrived.

A record of missing versions has always been a gap without its link. A base must carry it for good, so an archiver's gap now has the link.

## One stream, or one for each shard

| | A stream for each shard | **One stream** |
|---|---|---|
| Objects a second, with 1,024 busy shards | 1,024 | 1, and one more for each 12 MiB |
| Cutting off only the control group's | Possible, and needs a rule | Impossible |
| Two followers | A race for each stream, and for each split | One race |
| Uploads | Side by side | One at a time, while the next is read |

The last row is the cost: a bucket that takes less than the cluster's rate on one connection falls behind. Uploading segment n+1 before n exists would let two followers interleave, and wedge the chain.
If it ever binds, the next step is bodies under their hashes, uploaded side by side, and a chain of headers alone.

The condition on creating an object is the only lock. A lease would need clocks, and an object that is replaced. The loser of a race reads the winner's headers, and takes over after 2.5 s of silence.

## What an attacker can hide

- **With the bucket alone.** A node signs each header, which has the segment's name and the hashes of its body and of the header before. So nothing can be altered, moved or taken from the middle.
  The pages would show most of that without the seal, but only to a reader of the whole base. A follower that restarts, `resume` and the retention read one header, and a forged one could have made the retention delete good bases.
- **With an archiver's profile too.** Any header can then be sealed. But each page repeats its call, so none can be left out. Each page of records also names its node's map version, and a segment must have that map, which names the access log's last hash.
  So no record from after a revocation had reached its leader can be kept without that revocation.
- **Deleting the newest segments** can't be seen from the archive alone, in any design. It takes the same seconds from every stream, and moves back **whole until**: the oldest of the signed times of all cuts and of the control group's confirmation.
  That is when each call *arrived*, since a leader may be paused between its read and its signature. The restore prints it, and still waits for the admin's word on access.
  A base that has been closed shows that a later one existed.

Any node answers for the map and the access log from its own copy. So records go on being archived while the control group is down, and only the signed time stands still.

## Idle shards

A signed time needs a round of ReadIndex, which wakes a dormant group. A call that waits for news wakes nothing, but is only a hint. So there are two figures: the lag goes by the hints, and the signed time is renewed each minute.
Each segment also renews it for the 16 ranges that have been quiet the longest, so that with few shards a restore prints the true second.

With 1,024 idle shards on four shared cores, the servers took 27.6 s of processor time in a minute without a follower, and 32.5 s with one, which took 0.5 s itself. That is one run each.
The minute's one object had 462 kB, and a segment for one commit 11 kB. The state of 1,024 ranges is over 100 kB, so most headers leave it out.

## New bases

A new base is built while the old one goes on, and takes over in steps (`handover.go`), so that a restore never has less than it would have had a moment earlier.

Making one whenever the changes outgrow the base writes three times the new bytes if nothing is ever dropped, and never forgets dropped contents in a slow cluster.
So the period is a week, or the shorter retention if that is longer, since a base holds about one retention's commits. Without a retention a new base only merges small objects, and is made only if they are small.

An accepted loss ends the base at once. Following the unharmed shards in the old one meanwhile would mix two epochs in one map, so the lag grows until the new base is ready.

## What went wrong

- **A rollback forked the archive by way of a new base.** The old base's bookmarks were refused, as they should be. But the new base read the other history from 0, reached the same index, closed the old one, and the retention deleted that.
  It showed when a broken rule needed a test of the handover. An index says nothing about whose history it is. The old base now closes only after each of its ranges has given one more cut.
- **The lag forgot the first seconds of a dead shard,** because a silent leader counted as current until its call was overdue. It now falls back to the last answer.
- **Shards that are down could take all 48 places for reads,** for 30 s at a time. A range that has failed now waits with a call whose reply is small, and which needs no place.
- A base without the overlap of reading and writing took 5.2, 4.3 and 4.6 s for 571 MB, and with it 3.9, 3.8 and 3.4 s, in turns, with all processes on four busy cores. A node's profile is then flat: a third is reading, and the rest hashing, copying and TLS.

## Figures

These are of `b7d1a897` on a quiet machine of 32 cores, in turns: `DURATION=20 LOAD_CPUS=12-23 ARCHIVER_CPUS=24-27 benchmarks/archive.sh MODE`. The load is 20,000 commits of 1 KiB a second, on three shards.
The archive is on tmpfs, and the bucket is `versitygw` on loopback.

| Follower | Commits' p99, ms | Worst lag, s | MB written | Objects | Its memory, MB |
|---|---|---|---|---|---|
| None | 12.1, 9.4, 8.0 | | | | |
| To a directory | 12.2, 10.2, 8.7 | 2.4, 2.2, 1.7 | 748, 726, 724 | 66, 66, 65 | 113, 116, 125 |
| To a bucket | 11.9, 9.9, 9.2 | 2.6, 1.9, 1.9 | 732, 744, 747 | 63, 64, 64 | 140, 140, 136 |
| With a new base 5 s after each | 15.1, 10.1, 9.7 | 1.8, 2.4, 2.3 | 1,642, 1,706, 1,937 | 135, 145, 161 | 164, 149, 138 |

A run commits about 492 MB of contents and 60,000 deletions, so the archive takes 1.5 times the contents. A commit has about 400 bytes beside those, so contents under that size take more than twice theirs.
The host took 13 s of processor time from the first round's three runs with a follower.

**A base misses the 300 MB/s of a backup.** Under that load six bases took 99 to 138 MB/s. A shard gives one page of 1 MiB at a time, since each call needs the position that the last has returned. That is about 40 MB/s for each shard,
or 28,000 such commits a second, and less from far away. Larger pages were not tried: they would share the link between two nodes with forwarded commits. The next thing to try is a page that names later positions, so that several can be under way.

With `versitygw` stopped for 90 s at 5,000 commits a second, a retention of 5 s for contents and two followers, the writer held 74 MB before, and 78 and 77 MB after 30 and 90 s. Both lags were under 1 s within 10 s of its return,
399,637 replaced versions came without their contents, and `backup verify` passed. When the writer was killed, the other's lag reached 3.0 s, sampled each second. That is one run.
