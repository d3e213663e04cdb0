# Only anchors that remember may vouch

## The problem

An anchor that had restarted got the benefit of the doubt: nodes assumed that no more anchors than the budget had been put back.
The [witness and the counter](anchor-witness.md) noticed copies of files, but nothing could notice a snapshot of a block device or a subvolume. So [snapshots of every machine](bugs/block-snapshots-of-every-anchor.md) made the cluster sign `closed` for a confirmed commit.
Three more open bugs had the same cause, and each had an argument that it could not be fixed. Each argument assumed that a cluster must return from a total power cut by itself.

## The design

A disk can't show that it is the newest, but memory can't be put back with a disk. A **life** is a stretch of time through which an anchor has remembered everything. `internal/server/anchor/quorum` has the rules.

1. A life begins cold, with a rank above any that it knows for its place.
2. It tells its peers, which store the rank and return their state. It is warm once `warm + attested - min(attested, budget)` of the answers make a majority of the set.
3. Only a warm life answers nodes. Every answer has the ranks that its sender knows, and whoever counts answers drops one that another has outranked.
4. An admin's word makes a cold life attested.

This is the recovery of Michael, Ports, Sharma and Szekeres ("Recovering Shared Objects Without Stable Storage", DISC 2017), with ranks for their crash vectors.
The price is that nodes wait for an admin when most of a set's hosts reboot together.

| Other option | Why not |
|---|---|
| A counter in a TPM, a KMS or a bucket | To be exact it must change before each acknowledgement. Otherwise it leaves a window of wrong answers. |
| Nodes fill cold anchors | A node that is down can't, so others need to stand in for it. `node add` could never succeed, since every life is cold for a new name. |
| A running node refills cold anchors, to spare the admin | Unsafe. It may be a superseded copy. |
| Anchors copy each other with no ranks | Unsafe. A write that is under way counts the life that has ended. |
| Answer before the sync, since memory vouches | Unsafe. After a total power cut, a true word would no longer mean that the disks have everything. |

## What the search found

The search in `quorum`'s tests runs the product's `Life` and `Tally`. A model of the design had already held for smaller bounds. Building it showed two more holes.

**Half of an even set is too few.** With six anchors, three meet every majority, and that was to let a set survive the loss of a site and then a reboot. But two halves need not meet.
Let A' fill from B, C and D while A runs on, out of their reach. A write goes to those four. D is then put back, and fills from A, E and F, which have never heard of A'. Those four are a majority that lacks the write.
A reboot can't do that, since it kills A. So at first we allowed half only on a disk that showed no sign of a copy, and excluded block-level copies that run beside their originals. Independent testing then [lost a commit](bugs/six-anchors-split-brain.md) with just those.

No rule can tell the two cases apart: each half sees exactly what it would after the loss of a site and a reboot. Leases don't help, since the three that remain in the honest case have no majority either. Knowing the sites leaves the case in which one site is split.
So a fill needs a majority of the set, and six are little better than five. Release 0.4 still allowed half with `auto_resume`, [which has gone too](bugs/six-anchors-split-brain.md). Nine survive a site and a reboot with no word.

**An attested life must not vouch under a rank that nobody knows.** We had assumed that the order of ranks could not matter, since a lower one is refused. That holds for a warm life, whose fill has stored its rank.
But B was attested with rank 2, and one peer copied it. B then rebooted on an old disk, took rank 1, and filled from two lives that had never heard of rank 2. The first peer still counted its old answer, and became warm without a promise.
That needs a clock that went back, and in a set of three a twin. An anchor now refuses the word until enough peers have stored its rank (`Life.Announced`).
We also considered a second round of copying. It does not help against a twin that takes the lower rank between the word and that round. The first word of a development cluster, and the preparation of an upgrade, do not wait.

One trace was the model's own fault: its admin left an outranked anchor out of the count of those that were put back.

| Anchors | Node's processes | Faults | States |
|--:|--:|---|--:|
| 3 | 2 | 3 reboots | 16.0 M |
| 3 | 3 | 1 reboot | 0.8 M |
| 3 | 2 | 2 reboots, the word | 9.0 M |
| 3 | 1 | 3 reboots, 2 words | 15.7 M |
| 3 | 2 | A twin, 1 reboot | 9.5 M |
| 3 | 1 | 2 twins, 1 reboot | 6.5 M |
| 3 | 1 | A twin, 2 reboots, the word, which found the second hole | 249 M |
| 4 | 2 | 2 reboots | 26.9 M |
| 4 | 1 | 2 reboots, the word | 0.9 M |
| 5 | 2 | 1 reboot | 1.4 M |
| 5 | 1 | A twin, 1 reboot | 3.9 M |
| 6 | 2 | 1 reboot | 8.1 M |
| 6 | 1 | 2 reboots | 5.1 M |
| 6 | 1 | A replacement, 1 reboot | 31.4 M |
| 9 | 1 | 1 reboot | 0.04 M |

All of these hold. The even sets were searched with the rule of halves, which allows more runs. A life may pick any rank, and states that differ only in the order of untouched places count once.
With the default rule, four anchors also hold with two twins, and with a twin and a reboot. Six with two twins did not finish in five minutes.
Each process makes one promise. The search has no word for five or more anchors, and no confirmations, memory on tmpfs, retirement or level 1. The simulator has all but retirement.

## Smaller decisions

- **Ranks cost nothing on a commit.** A connection belongs to one life, so an anchor sends its ranks only when they change.
- **A node keeps no ranks of its own.** It compares the latest from each open connection. A rank that only a node remembered could shut a good anchor out for ever.
- **A rank is the clock's seconds and 32 random bits.** The clock only makes a refusal rare.
- **Moves serve only progress.** Peers ignore an anchor whose place has moved, so a replaced one never takes it back. An anchor learns its own count from whoever dials it. When we kept that on the disk, a simulated old anchor on its successor's snapshot fought for the place without end. Two copies at one address do take it from each other, with a pause that doubles up to a minute.
- **The simulator's admin tells an old anchor of a move back.** One seed never recovered. The simulator had given a place back to an old process, with no new folder, and the anchors rebooted before the map had the move. Its admin then went to the old address, where the anchor rightly stayed outranked. `resume` goes by the map, and `anchor replace` always writes a folder, so the product did not change. `TestAMoveBackGoesOnAfterAPowerCut` checks that the anchors need no such help.
- **Warm anchors greet each other every second.** Safety does not need it. It shows a firewall before the next reboot does, and tells an emptied anchor its set while every node is down.
- **Two claims of one incarnation cancel each other in a fill.** Either might have had the majority.
- **The copy on tmpfs is one file.** With two, as on the disk, damage to the newer would be a rollback. A torn write only ends the life.
- **Nodes still ask twice as they start,** as [level 1 needs](bugs/late-claim-loses-commit.md), so both levels share one path. The search holds with a single round.
- **The first word is void once a peer shows that the cluster has run,** since a snapshot of a new folder still has it.

## From level 1 to level 2

This was release 0.4's way. Later releases [never serve under the rule of level 1](bugs/upgraded-cluster-falls-back-to-level-1.md).

Marking each anchor in turn would leave a mixed set after an interruption, and in that the unmarked ones would have to go cold. So the change has two steps.

1. Each anchor is attested, which is what level 1 takes it to be, and fills itself while it goes on at level 1. Its files keep format 1, so it can still go back.
   Every node must have written to it since it started, because answers at level 1 have no ranks.
2. The map's level rises, on the condition that the map has not changed. Nodes then tell their anchors, and anchors tell each other. One that was prepared is warm at once, and any other is cold.

The node that takes the admin's change does both, so no client can skip the first. Each anchor also [records the level in its folder](bugs/upgraded-cluster-falls-back-to-level-1.md).
One that has lost that too becomes cold at its first contact with a node or a peer that knows better, and a node whose map is that old learns the level from any one answer.
Only if a node and most of its anchors' hosts all go back to before the upgrade does the old rule apply again.

Level 1 has lost the counter too. Until the upgrade is finished, a copy that is written over the files in place goes unnoticed if it is from within a second of the anchor's crash, or if the disk was full.

## Full disks

The counter's rename needed space on XFS with parent pointers. On btrfs, every write in place does. The flag against copying on write was not enough: on a full file system, a short file with space set aside beyond its end still failed at its first write.
With the file allocated to its whole 256 KiB, 200 of 200 growing writes passed. An anchor whose write fails for lack of room all the same now waits and tries again.
