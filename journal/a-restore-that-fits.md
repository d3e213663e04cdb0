# A restore that fits

## The problem

An archive keeps every version's contents since its base began, for up to a week, and a restore gave all of that to the new nodes. An archive of 6.8 GB became 30 GB on three nodes that had held 8 to 13. Disks of the old size might not have taken it, and the plan did not say so.

## Which contents stay dropped

| Option | Why not |
|---|---|
| By the receipts' dates and the retention | A clock that had jumped would drop contents early, which the retention promises never to do. |
| By how far the node had swept, alone | An admin who shortened a retention by mistake restores to get contents back. |
| The new nodes drop them as they import | Each would first need the disk and the copying for all of them. |
| **By both: swept, and older than the new retention** | Chosen. Each page of an archive now says how far its node had swept. |

That position is not in the archive's signed state. An archiver of release 0.5 would store the pages without adding it, and a later reader would then call the header false. The reader finds it in the last segments instead.

A version is known to be replaced only when the next one has been read. Holding each object's latest contents until then would take the live data in memory, and a first pass would fetch the archive twice. So the seeds are written whole, and then once more without those rows. That costs local disk and time, which the plan shows.

## When a base is replaced

With a retention, the archiver starts a new base once the changes outweigh the last. Each byte is then written at most twice, and a restore reads at most about twice the live data. Without a retention a new base would be as large as the old one, so nothing changes. Under 256 MiB of changes, a small and busy cluster would make base after base.

## Checks

`scenario.TestContentsStayDroppedOnlyIfTheClusterHadDroppedThem` reads every version of a random history after a restore, with the same retention, a longer one, and dates that would drop everything.

`RETENTION=10s DURATION=150 benchmarks/restore.sh 10000 --objects 20000` ran once for each build, with three nodes on a busy machine, so its times say little. These are the largest node's MiB.

| | The live cluster | Its folder | The peak of its first start | Once it serves |
|---|--:|--:|--:|--:|
| Release 0.5 | 637 | 2,219 | 4,445 | 2,344 |
| With both changes | 591 | 422 | 1,037 | 570 |

The archiver made five bases in place of one. That alone would have left a folder of 864 MiB, and leaving the dropped contents out took the other 442.
The peak is still 1.75 times the live disk, since a node holds all of its seeds while it imports them. Importing one shard at a time, or from the archive itself, would end that.
