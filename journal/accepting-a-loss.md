# Accepting a loss: a new shard, from a file

## The problem

A shard with no log that keeps its promises refuses for ever. An admin needs a way out that can't be taken by accident, and that gives no wrong verdict,
even if the "lost" replicas are alive behind a partition, or their disks come back later. We reasoned about the options below, and built the last of each table.

| The new epoch is | Outcome |
|---|---|
| The same replicas, with lower promises | A promise that can fall protects nothing. |
| New replicas of the same shard | A restored disk brings back a store that is a committed prefix of the old epoch, longer than the new promise, and repair would adopt it. |
| **A new shard, whose log continues the old indexes** | Stores, logs and promises are apart by name. Its founders promise the backup's last entry, so ordinary repair starts it. |

| It starts from | Outcome |
|---|---|
| The old replicas, copied directly | They must outlive their own deletion, and a backup needs a second path. |
| **A backup's file, always** | One path serves a seed, a loss and a whole restore. The admin holds a verified copy before anything is deleted. It costs a second transfer. |

## Only what is known to be committed

The last entries of a surviving log may have been acknowledged to clients, so keeping them looks generous. But they may be a deposed leader's, whose IDs the rest of the group then closed.
Applying them would commit a change that a client has proof can never commit. A salvage stops at the commit index, and the rest becomes "too old to tell".

## Disks whose anchors are gone

A node opened its replicas only once it had joined its anchors. So if those were lost and the nodes restarted, three intact disks were out of reach, and the manual could only warn of it.

| Option | Outcome |
|---|---|
| A command that reads a stopped node's folder | Not built: a second way into the log and the stores, and somebody has to compare the disks. |
| Open the replicas before the anchors answer, always | Not built: every start would open stores that the anchors may say are deleted. |
| **Open them when an admin asks for a copy, and close them at the join** | 55 lines, and the usual salvage picks the best. They never run, so nothing else changes. |

## Nodes that are gone

A dead node can't anchor its replica's deletion, and two dead nodes are the usual reason for a loss. The admin has the CA's key, so it claims their anchors as they would.
That needed no new anchor protocol, and it fences a node that is only cut off.

## A floor in the future

A leader admits IDs up to 10 minutes ahead, so the floor has to be that far ahead too. Waiting it out would add 11 minutes to an outage. Instead nodes tell clients the least date
for a new ID, and admit IDs up to a second past that. IDs then crowd into one second of the index for a while. We did not measure what that costs a busy shard.

## When a restored cluster takes its date

No counter in a backup can tell whether it has been restored before, so the epoch and the floor come from a clock. They are safe against every cluster that had stopped by that reading.
A scripted case showed a second verdict for each order that a row below leaves open.

| The clock is read | Outcome |
|---|---|
| By `restore`, as we first did | Folders that are written first and started last close or commit the other restore's IDs. Only the manual forbade it. |
| Once, at the first start | Open to a cluster that was started to have a look, and stopped, or that crashed while starting. |
| At the first client's call | Not built. `status` could not say whether it serves, one read in a rehearsal would use it up, and an ID minted before that call would be too old. |
| At every start, for ever | Not built. Each outage would leave the IDs in flight too old to tell. |
| **At every start or break, until the first write** | Nothing has been decided, so a new date costs no verdict. It costs 2 seconds and a rotation each time. |

A node's start is not enough: one can wait for days without a quorum or anchors. What counts is its unbroken touch with the control group.
Each node insists on a date no older than its own reading. We thought that the latest clock would therefore win, but a review found that the slowest did:
its node saw nothing wrong with the folders' date, and made that final for the first writer, while the others still waited their 2 seconds. With one clock an hour behind, an ID that had committed was closed.
A node now waits those 2 seconds in any case, and goes by the clocks of the control group's nodes too. Asking every node would cost the square of their number.

The same review found that a shard could split between the map's release and its own log's. Its child would have waited for a release for ever.

A cluster that has decided something stays open to this, as the original is. It would have to refuse after every outage, or hear of its successor, and only clients can bring that news.
So it now closes no ID for a client with far later keys.

Restores also shared their default names and addresses, so a machine of one passed for a machine of the other. Each now tags its names.
Machines that were added later had none, so two restores both made a `node-7`. They take the tag of the others, since a new one for each would stop `node add` from being repeated.

## Key generations after a restore

| The first generation is | Outcome |
|---|---|
| The backup's, plus 10,000, plus its age in seconds | Two restores could reach the same number. Nodes send keys only when the numbers differ, so a client kept the other's, and its commits failed until the next rotation. |
| The same, with a hash of the key in each request | Not built: bytes and work in every commit of every cluster. |
| **10,000 times the epoch** | Later restores have higher numbers. They take 6 bytes in place of 3, on restored clusters only. A change of root key walked every number, so a rotation now records where a gap ends. |

## What went wrong

- We first measured the 10 minutes from the new floor, so IDs up to 21 minutes ahead could commit. An independent check restored one backup twice within a minute, and the second floor,
  11 minutes ahead, let such an ID commit again with other contents. Now IDs get one second above the floor, and a new epoch waits two before it serves. The wait also keeps two restores from getting the same epoch.
  The same check found a client stuck on keys from the first restore, which had rotated faster than the second's gap allows for. A client now takes the keys of a higher epoch, whatever their number.
- A node that was restored to before the loss had an old map, which did not say where the new epoch starts. Its replica repaired itself, joined, and decided differently from its peers.
  The simulator's comparison of stores found it in 1 of the first 240 seeds. Such a replica now waits for its map.
- One call acknowledged a loss while another was about to send the same proof as evidence. The second found no proof, and reported a rollback.
- A backup that was taken during a split copied a parent that had already let its child's rows go.
- A new epoch that was not released yet counted toward a generation's retirement, while the old shard could still commit under it. The checker caught it in 2 of 700 seeds.
- After an acknowledgement, `Missed` went on from the version that the shard had kept. An independent check forked a shard before its loss, and the fork's version 2 was never reported
  to a client that had written another. One head can't show where two chains part, and a short fork looks like a prefix, so `Missed` now starts again from version 1.

## Two ways in which a loss stayed hidden

One seed in 450 ended with a broken chain in `Missed`: its client had proof of a lost version 2, and was never told.

- **Our first guess** was a race. A call names version 1 as seen and waits through the loss, another gets proof of version 2, and the first one's answer from the new epoch replaces that proof.
  That was not the cause, but a scripted test shows that it can happen. Such an answer is now returned but not kept, so the next call finds the loss.
- **The cause** was a history retention. It had dropped the new epoch's version 2, so the shard took the client's on trust.

| A dropped head from before a loss is | Outcome |
|---|---|
| Compared with the oldest receipt's `previous` | It covers only the newest version that was dropped. We keep it for that one. |
| Noticed by the client, from the reply's epoch | Not built. Its commit would have been decided before it was told. |
| Compared with each object's head at the cut | Not built. Exact without a fork, but each object's row would grow with every loss. |
| **Judged by its proof's position** | The shard's state keeps one cut for each loss. Requests name the epoch of their seen head, which takes no bytes while that is 0. |

Position can't judge a read from after the cut, whose head may be older, nor anything in a log that was rolled back, where two entries had one index. The shard then signs that it can't tell.
That needs a client that was away for a whole retention, while its object gained two versions.

The same work found three more faults:

- A loss named the wrong kept version once the true one had been dropped, since a missing receipt passed for one of epoch 0. It now names none.
- A watch that was behind its client's proof went on into the new epoch, untold.
- An independent check ran `Missed` on a session from before an acknowledged loss, and got the new epoch's versions and a broken chain. One that was under way could also set the cursor to a lost head.

## A receipt that the loss overtakes

A client keeps one proof for each object, its highest. A lost receipt that arrived after a head of the new epoch was reported as committed, and then forgotten if that head was as high.
A watch did the same with versions that it had been sent, while its caller was busy.

| The late receipt is | Outcome |
|---|---|
| Kept in place of the newer proof | Not built. The next call would tell, but heads on disk only rise, and the new epoch's evidence would go. |
| Sent as evidence before it is reported | Not built. Its `LossError` would be about a version that the application never saw, and would stop no other call. |
| **Treated as lost on its way** | The new epoch gives the same receipt, or says "too old". It takes one comparison, under the lock that keeps the proof. |

A receipt's own epoch is not enough to go by: the new epoch rightly gives old receipts. What counts is whether the client has heard of a later one since it asked.

## A rollback that nobody noticed

A position vouches for a dropped head only if one history ever had that position. A scripted case shows the wrong "it came through". We found no cheap way around it:

| A dropped head at or before the cut is | Outcome |
|---|---|
| Always in doubt | Safe, but every client that was away for a retention gets a `LossError` for a version that almost surely came through. |
| Compared by its time with the cut's | It catches only a backup of the earlier branch, and makes a verdict depend on clocks. |
| Compared with its key generation's tenure | It catches only branches that rotated at different positions. |
| Compared with a hash of the log | Statements have none, and the shard would have to keep one for each position, which is what a retention is there to drop. |

Within an epoch the same head is taken on trust, so the loss adds nothing to what the retention had already hidden. The manual states the limit.

## A restore under faults

`restore-cluster` kills `restore` while it writes. That left half-written folders under the first try's tag. The second try, with another tag, found nothing in its way and reported success,
and the directory could then not be started: 3 of the first 6 seeds. Deleting leftovers would be unsafe, since an admin may have moved `admin.toml` away from folders that are in use.
`init` and `restore` now write in a hidden directory, which alone is ever cleared, and move the folders out at the end.

With that, 92 seeds of 92 passed: 16 at full size, 16 with five nodes and five anchors, and 60 at the size of `go test`. They made 1.2 million calls, and acknowledged 14,794 losses.
The appliances' own faults are off, as in `disaster`. One that has lost its state directory is not told of a loss, and would look for its change in the wrong part of the history.
