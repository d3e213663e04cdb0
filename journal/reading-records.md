# Reading a shard's records

## The problem

An archive, a watch of a prefix and a restore all need the same thing: every record after some point, in order, whatever has happened to the cluster since. A transfer gives only a whole checkpoint, which is up to 20 s old.

## The position

| Option | Outcome |
|---|---|
| A shard and an index | After a split the reader must learn of the child and of the split's entry, which the parent forgets once the split has ended. |
| A time | Clocks differ between leaders, so it would have to be inferred. |
| The last version of each object | It is exact, but as large as the fleet, and finds no new object. |
| **A range of hashes and a place in the log** | Chosen. A child's log goes on from its parent's, with the same rows at the same positions, so the place holds in whichever shard owns the range. |

The only danger is a page of the parent that covers the child's range beyond the split. So the leader reads the end of its records first, and its range second.

After an accepted loss, a new epoch has other entries at the same places. The position therefore has its epoch, and the shard's cut says how much survives.
Our first draft had no shard in it. But a cut may be in a parent's log, beyond the split, while the reader has read the child's entries at those places. It would have kept lost records.

## The page

- **One signature for the page**, over its SHA-256. A proof for each record is about three times the record's size, and proofs are most of the time of [a history](old-questions.md). An archive can store signed pages as they are.
- **Gaps have no state.** Each page reports what overlaps it, so a reader that stops anywhere is told again, and the cursor has nothing to remember.
- **A page may end within an entry**, since one entry's requests can exceed any page.
- **The leader commits an entry for each page.** That shows that it still leads, and that the entry before is whole. An idle follower thus costs a sync for each poll. A call that waits would end that.

At first the node parsed each record, hashed its link and encoded it again. That was over half of its time, against 14% for Pebble's scan. It now passes the stored bytes on.
On a busy machine, with cold files, 14 million records went from 41 and 44 s to 34 and 36 s. Starting the next call before the caller parses a page gave 30 s.
