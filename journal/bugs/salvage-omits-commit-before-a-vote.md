# A salvage could leave out the last commits before an election

Status: fixed

**Found by:** Work on handovers, where it showed by chance. The other four cases came from working out when Raft commits.

**How it showed.** Two replicas held an entry, and it was acknowledged. One of them voted in the next term before any disk had the commit index. The third lacked the entry. Every node then stopped, and the anchors were lost. A salvage left the entry out, and named it in a `NOT READ` line.

**Causes and fixes.** Raft commits an entry that a majority holds in the entry's own term. In five cases the salvage could not see that this had happened.

| Cause | Fix |
|---|---|
| A log offered only its last promise, though every write has one. | It also offers its end in each term (`wal/ends.go`). The disk format is unchanged, so this works on the disks of earlier releases. |
| A replica that still ran counted for nothing, since its log in memory may be ahead of its disk. | It offers the ends that it has synced. |
| A follower could take an entry and a later term in one write, and still acknowledge the entry to the old leader. No disk then showed the fact at all. | It drops that acknowledgement (`withoutEarlierAcks`). |
| An entry needed a majority of every set of voters in sight, though a leader commits with one set. | It needs a majority of the voters before the last change that precedes it, or of those after it, once that change is committed (`deciders`). |
| Once a checkpoint had taken a change, no store showed who had voted before it. | A change records the former voters too. |

A holder in a later term also counts if each term in between has left an entry that follows this one, since each of those leaders then held it. That keeps a commit whose second holder became the next leader and lost its disk.
A holder does not count if a later write of its own lacks the entry, since a repair may drop a write that was never anchored.

**Options that we rejected.**

- Take the most up-to-date log of a majority, as an election does. That is right only if the disks are current, which nothing shows without the anchors.
- Count a holder that is just one term ahead, since it got the entry either in time or from that term's leader. A repair is a third way: it may adopt a deposed leader's log after the vote. The old rule had [that flaw](salvage-applies-entry-copied-after-a-vote.md).
- Let half of an even number of voters suffice, since they block every election. A candidate may still count by the voters before the last change.

**What is still left out, and named in `NOT READ`.** These disks don't prove the commit:

- The record of an acknowledgement is on a disk that is lost, emptied, damaged there, or from before it, and [its anchors](salvage-ignores-anchors.md) do not answer.
- A node that still runs a6a137e1 offers only its last promise, and that release may have acknowledged an entry in the write of a vote. A change of the voters from before `finish-upgrade` does not record the former ones.
- Damage hides whether a log of a later term has the entry.

The [limit of writes that were never anchored](salvage-counts-unanchored-write.md) stands only without the anchors.

**Test.** `replica.TestSalvagesOfRandomGroupsKeepWhatWasDecidedAndNothingElse` runs real Raft groups of 3 to 5 voters, and salvages any subset of their disks, each from any earlier moment. No applied entry may differ from one that is ever decided, every entry must be kept whose acknowledgements' disks are there, and every other omission must be reported.
The old rule fails its first seed. Our first version failed seed 22292, since it looked for the commit of a change only in the entry's own term. `-first` and `-seeds` choose other groups. Its checkpoints take only the changes of the voters, and it has no damage or unanchored writes. Its usual seeds don't reach the fifth case. `scenario.TestASalvageKeepsTheLastCommitBeforeAnElection` and `TestASalvageCountsWhatARunningReplicaHasSynced` run whole nodes, and `replica/remains_test.go` has each case.

**Cost.** A node keeps about two promises in memory for each shard and term since the last checkpoint. It writes nothing more.
