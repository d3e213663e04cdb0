# Restoring in parallel

## The problem

A restore ran at 39 MB/s from the command to service, so 2.2 TB would have taken over 15 hours. One machine read the source twice, once for the plan and once to confirm it. It wrote seeds, and rewrote them without dropped contents. An admin copied them, and each replica read its seed twice more. The first start needed 1.75 times the live disk.
No step got faster with more nodes. The aim is 170 MB/s for each three nodes, in 1.3 times the live disk.

## The design

With `restore --fetch`, the nodes' folders come first, with no map. Such a node only listens for the command, reads its parts straight into their stores, and reports a census of each. The command then makes its plan again, ends the old cluster, and hands out the map. [recovery.md](../docs/internals/recovery.md#nodes-that-fetch) has the steps.

`Decide` has not changed. It runs once with empty censuses, for the admin, and once with the nodes' own, and the two plans must agree.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a node start with? | No map. It gets its first and only one when the old cluster has ended. | A provisional map, and the rest with `resume`, as the first design had it. The control group's founders replay their log on top of the folder's map, so a wiped node would diverge if its map were not the final one. |
| Where does it import? | Before it runs, into a store that is deleted after any failure | In the replica, as from a seed. The node would need its anchors first, and those may need the old anchors' addresses. |
| How does it get access? | It asks the command for each object's link, which lasts 15 minutes. | A list of presigned URLs in the folder. For 2.2 TB that has over a million, of about 400 bytes each, and they would have to outlast the slowest restore. |
| Where is its order? | In the command's first call | In the folder. After damage, `--up-to` would then mean installing every node again. |
| How many nodes must verify? | All | A majority of each shard. That saves waiting for one host, but the cluster would begin with a repair of the same data. |
| How does it find its own pages? | The archiver sorts a round's pages by range, and the header lists each annex's ranges. | A new format with a chain for each range. The list is only a hint, so release 0.5 reads such archives, and a false one breaks a chain. |
| Which backups? | Any that is no salvage, signed or not | Only signed ones, trusted by their hashes. `backup create` signs what the nodes sent, and checks no chain. So a node makes the whole check, with the contents read back from its own store. |
| Is it the default? | No | A script for release 0.5 expects the command to return with whole folders. |

### Why seeds stay

Both ways share the reading, the checks and `store.Import`, and differ in where the rows go. The aim was to delete the other way, and that failed for three reasons:

- `accept-loss` and `backup seed` need the replica's import of a seed in any case.
- If the nodes can't reach the source, one seed for each shard is shared by hard links. Finished stores would triple the admin's disk, and a thousand shards would have 3,000 of them open.
- Leaving out what a loss gave up takes two readings, and a salvage's plan must show its gaps before it is confirmed.

A fetched shard also ends in that import. The entries after its store go into a seed that claims no rows, and the map has that seed's digest. With the seed's real header, a replica whose store had vanished would have gone on from an empty one. The test of that gets version 0 for a committed object.

### Dropped contents

A version is known to be replaced only when the next one has been read. A node that reads once therefore takes it in, and deletes it then. What still waits in memory never reaches the disk. It compacts when deleted rows take a quarter of the others' space.

## What each change gave

These ran once each, with three nodes on 12 cores of a busy machine, so they compare only roughly.

| Change | Case | Before | After |
|---|---|---|---|
| Fetching | 1.4 GB | 13.8 s, and 1.74 times the live disk | 10.0 to 10.7 s, and 1.05 |
| Fetching | 1.6 GB, a retention of 5 s, 300,000 objects | 22.0 s, and 1.34 | 21.1 s, and 0.95 |
| Heads go into files as they come, and not into one batch at the end | 2.7 GB and 1.5 GB, with a million and half a million objects | 2.2 GB of memory | 1.2 GB |

The second row was a wrong guess: on shared cores, fetching gains little time. Each of three replicas assembles the pages for itself, where the command did it once, so it took 151 s of the machines' processors in place of 57. It gains when nodes have cores of their own, and the more so the more there are.

## Two sizes on one machine

`benchmarks/restore.sh` ran on a quiet machine of 32 cores, with three nodes, 12 shards and the archive in a directory. The time is from the plan's command until every replica serves, and includes some 3 s for the cluster's date.

| Archive | Way | Seconds | MB/s | Most disk, over live | Processor seconds | A node's memory, MiB |
|---|---|---|---|---|---|---|
| 1.5 GB, on one disk | `--fetch` | 7.9, 7.7, 7.2 | 190 to 209 | 1.04 to 1.05 | 65 to 75 | 1,358 to 1,384 |
| The same, in turns with that | Folders that carry the data | 8.3, 7.9, 7.8 | 181 to 192 | 1.77 to 1.80 | 45 to 58, without the command | 922 to 1,029 |
| 14.5 GB, on one disk | `--fetch` | 81.6 | 177 | 0.96 | 601 | 1,616 |
| 14.9 GB, on tmpfs | `--fetch` | 28.4, 27.5, 25.4 | 525 to 587 | 1.00 to 1.01 | 506 to 548 | 1,591 to 1,637 |

On one machine no folder is copied, so at the small size fetching saves disk, and hardly any time. On tmpfs the processors allow no less than 17 s for the large size, and the fetching took 22 to 25. On the disk, which all three nodes shared with the source, it took 78 s to write 50 GB. That ran only once, for lack of time.
**A node's memory was then up to 1.6 GiB, which is above the manual's 1.5.** Go's collector had its default there, which lets the heap grow to twice what is live. It now follows the same rule as in a serving node, which keeps a heap of up to 920 MiB live within 1,152.
With a source of 2 GB on four busy cores, about 520 MiB was live, and the peak fell from 1,325 MiB to 1,256, in one run each. The large size was not run again.

## Checks

- `scenario.TestNodesFetchTheirShardsThroughKillsAndNameWhatIsAltered` alters, cuts or deletes 12 objects of an archive in turn, and each part of a backup. Meanwhile it kills nodes and the command, cuts power and breaks connections at random steps. It then looks up every verdict and version. It passed with seeds 1 to 13.
- `e2e.TestNodesFetchFromABucketAndOnlyThenIsTheOldClusterEnded` has real processes, a bucket that fails, and kills on both sides of the old cluster's end.
- A loop killed the real command ever later, and some nodes, with an archive that release 0.5 had written. It found a crash in the last note of a repeat, after the cluster was whole. A kill just after the claim may ask for a new token, since the cluster that the first one named has ended by then.
- A review found that a node whose disk went back to a snapshot from an earlier order, after it had its map, opened those stores. They now get their names only with the map.
- A full disk left a deleted file open, since Pebble does not close a file whose last sync fails. The node then had no room for a second try.
- The backups of releases 0.2 to 0.5 were each fetched once, and gave their recorded answers. That of 0.1 names no root key, and restores without `--fetch`.
- A repeat keeps its tag, so the record may get two claims with one tag. It would have answered with the cuts of the first. Only the last counts now.

## A question for separate machines

Do three nodes of four cores reach 170 MB/s with at least 15 GB from a bucket on another machine, do six go faster, and is the limit the nodes or the source? One machine can't tell, since its nodes share their cores, their disk and the source's cache.

Three hosts of four cores took 11 million commits of 1 KiB, to 60,000 objects in 12 shards. That made an archive of 15.0 GB, and 17.5 GB on each node. The bucket was versitygw on a machine of eight cores, which also ran the command.
All were virtual machines on shared hosts, whose network is a tunnel on their own cores. Each restore ran once, ended the cluster before it, and had its heads checked.

| | Three nodes | Six nodes |
|---|--:|--:|
| The limit: every replica reads its own copy, so 45 GB, at the 343 MB/s that plain downloads from that machine got in all | 131 s | 131 s |
| **From the plan's command to service** | **164 s, or 91 MB/s** | **131 s, or 115 MB/s** |
| The plan | 0.7 s | 0.7 s |
| The nodes' folders were ready at | 1.3 s | 1.4 s |
| Fetching: the first node, half of them, and the last | 99, 147 and 156 s | 63, 69 and 120 s |
| The old cluster had ended, and the nodes had their map, at | 160.5 s | 127.1 s |
| The anchors, `resume` and the date | 3.8 s | 3.7 s |
| Each node's processor time | 236 to 254 s | 125 to 151 s |
| The most disk, over the live cluster's | 0.99 | 1.00 |
| A node's most memory | 1.47 GiB | 1.34 GiB |

With so few nodes, 90% is the last. The first three hosts began 4 to 6 s late, since they were still deleting their old data. While the three nodes fetched, their cores did this:

| Node | Plain downloads, alone and beside the other two | Fetched at | The node | The tunnel | The rest of the system | Waiting for the disk | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|
| The first to finish | 370 and 137 MB/s | 152 MB/s | 59% | 5% | 15% | 1% | 19% |
| The second | 116 and 88 | 102 | 43% | 6% | 16% | 1% | 34% |
| The last | 154 and 118 | 96 | 39% | 5% | 14% | 1% | 41% |

- **The aim is missed there, and the source is the limit.** The last were last because their paths from it were slow. The plain downloads were 12 at a time, for only 2 s each, so that limit is rough. The source's processors were 84% idle.
- **The work divides.** Twice the nodes each took 55% of the processor time. At 245 s for 15 GB, a node of four such cores could take at most 245 MB/s.
- **Reading 48 MB ahead was a wrong guess.** In the first try the two slower nodes took 50 and 53 MB/s, and were stopped at three quarters. Annexes are used in order, so one slow download held up the other eleven. With 192 MB they took 96 and 102, for up to 0.4 GiB more memory. The fastest went from 148 to 152.
- **The time left** was too long at first: 234 s, when about 140 were. It goes by the pace so far, and the last node gains once the others have finished.

### What stands in the way

The source sends every byte three times. If one replica of each shard fetched, and passed its pages on, a source like this one would allow three times the rate, but each node would also send twice what it fetches. That is not built.
Beyond that it is the processors. A fifth of a node's time goes to SHA-256, of each annex, each page and the rows, and it parses every record three times.

## Two copies of the directory

A lock keeps two commands out of one `--dir`, but not out of its copies. Those have the same tag, so neither a node nor the admins' record can tell a copy from a repeat. Only the first option below was in a release, and only the last was built since.

| Option | Why not |
|---|---|
| A warning in the manual | Both commands could exit 0, with no shard's data. |
| A node refuses other orders once it has verified one | A killed command must be repeatable from another source, as with `--up-to`. |
| A secret in the directory | A copy has it too. |
| The first node hands out fencing numbers before any order | No node could begin until that one is installed, and its lost disk would lock the others. |
| One final claim, once the map is stored | The loser could write to the record after the winner, and the record goes by a tag's last claim. |
| **Claims that any run replaces, renewed after reading the record, and made final at the first node** | Chosen. The winner is also the last to write to the record. |

A later run may replace the stores of other nodes while the first is being bound. An order determines its stores, so the winner has those nodes fetch them again, and nothing has to be undone.
