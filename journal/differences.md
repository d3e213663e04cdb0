# Sending a reader only the difference

## The problem

One changed line of a 1 MiB file cost an agent 1.1 MB on its link. The target was 4 kB, with its report.

## Who makes it

| Option | Outcome |
|---|---|
| The writer, and the shard stores chains | Admission would read the disk, and retention, repair and backups would have to keep chains. A reader that skips versions needs them all. |
| The reader sends hashes of its blocks, as rsync does | For 1 MiB, the hashes and one block are already over the target. |
| **The leader, when a reader names a version that it has** | Chosen. Nothing stored changes, so it needs no feature level: an older leader sends the whole version. |

The reader checks the patched contents against the receipt's digest. So a wrong base, or a bug in the difference, costs a second fetch and never a wrong file. Audits name no base, and still check bindings.

A base is a version of the object that is being read, named by its number and its hash in the chain. We did not name it by a hash of its contents: a lookup across objects would then test guesses at contents that the caller may not read.

## The encoding

The bytes that both versions share at each end are cut off. Zstandard packs the rest, with the rest of the base as its dictionary. These are means of 40 differences of 1 MiB (`BenchmarkDiff`), on a busy machine.

| Bytes; ms | One edit | Two | Twenty |
|---|--:|--:|--:|
| The whole base as the dictionary, at the better level | 202; 14 | 223; 11 | 579; 11 |
| Ends cut off, better | 47; 0.2 | 99; 7.3 | 526; 14 |
| **Ends cut off, default** | 47; 0.2 | 131; 4.0 | 829; 5.4 |
| Ends cut off, fastest | 47; 0.2 | 276; 3.1 | 1,541; 3.6 |

The fastest level's worst case for two edits was 897 bytes, against 282. It serves only dictionaries of up to 32 KiB.

## The report

A report was an `Update`, which reads the last report and commits the next. The agent now commits on the report that it last saw, and reads only if that is closed.

These are IP bytes, both ways, from `benchmarks/agent-link.sh` with a round trip of 100 ms, one run each:

| | First edit | Tenth | After three idle rotations | After a restart |
|---|--:|--:|--:|--:|
| `a6a137e1`, 16 KiB | 21,636 | 23,739 | 24,154 | 23,642 |
| `a6a137e1`, 1 MiB | 1,096,980 | 1,097,674 | 1,100,479 | 1,113,024 |
| Differences and compression, with the report's read; 16 KiB | 4,430 | 4,937 | 5,113 | |
| Without that read; 16 KiB | 2,551 | 2,877 | 3,290 | 2,778 |
| 128 KiB | 2,544 | 2,866 | 3,366 | 2,835 |
| 1 MiB | 2,514 | 2,837 | 3,300 | 2,789 |
| 1 MiB, while others offer 15,000 commits a second | 2,656 | 3,076 | 3,496 | 2,928 |

The script found a bug on its first run: a watch lost the base that it was given, so the first edit after a restart came whole. A fallback hides such bugs, so the tests check in which form contents arrive.

A restart itself costs about 14 kB, as before. A report that holds failures also carries their output each time, until they have left its eight outcomes.
One of an edit's three receipts is the echo of the agent's own report, from the watch that looks for a loss. Removing it needs a new kind of watch, so it stays.

## Memory

With reports and a 1 MiB file, an agent came to rest at 28 MB, where `a6a137e1` had 25. It now gives back its heap and its program's pages after three quiet seconds, and rests at 12 to 15 MB.
Its peak is 27 to 30 MB, against 26.

## A crowd

Reads that name a base have four goroutines of their own, of which one computes at a time. The disk's readers also serve `prepare` and some admissions, so commits would have waited behind differences there.
Watchers with the same base share one read, and the leader keeps recent differences to the head.

These runs of `benchmarks/watchers` had the nodes, the writer and all watchers on the same two cores. So they don't show what a node with its own processors does, and 60,000 watchers have not been run.

| With `-beside` | Bytes for each delivery | Unrelated commits' p50, ms | Their p99, ms |
|---|--:|--:|--:|
| 2,000 watchers of one object of 1 MiB, whole | 289,887 | 2.3 | 46 |
| The same, with differences | 840 | 1.8 | 12 |
| 4,000 watchers of 4,000 objects of 16 KiB, whole | 5,700 | 8.9, 11, 9.3 | 102, 113, 77 |
| The same, with differences | 760 | 13, 20, 16 | 126, 141, 109 |

In the last row the median delivery came in half the time, and the unrelated commits were slower.
