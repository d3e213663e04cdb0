# Merging a store's small tables

## The problem

Contents, pointers, records, marks and the index of IDs have keys that only rise. Each kind has tables of its own, so that Pebble moves them down its levels and never rewrites them.
That is right for a full checkpoint. A replica under a light load takes one every 15 s, and [kept 10,000 more small files each day](bugs/tables-never-merge.md).

## Options

Only the last was built. The others were judged from Pebble's code.

| Option | Why not |
|---|---|
| A small flush shares one file | That file spans all kinds, so each compaction rewrites whatever lies between them. It also heals no store of 0.6. |
| `Compact` over the small tables | It passes over the last level, unless a table above overlaps. Our calls also split a range into the parts that overlap, which are single tables. |
| Write the merged table, and `IngestAndExcise` it | Open snapshots don't survive that, and it makes virtual tables, which salvage and the checks of the manifest don't read. |
| A range key, or deletions of keys that no row has, to make the overlap | Every reader of raw tables would meet a new kind of key. |
| **Write a run's first and last rows again, and compact the range as one** | It needs no new format, and a crash at any point leaves the same rows. |

## The rules

- A run is 8 to 512 neighbours of one kind, each under 2 MiB, and 16 MiB at most. It is a step of upkeep, so it takes turns with checkpoints, and rests as other background work does.
- A run is at least four times its largest table. So a row of a 16 KiB table is rewritten at most four times before its table is large.
- The tables are listed only when their number has grown by 32, and by a sixteenth. One list gives all runs, so a store of 0.6 heals without a list for each step.
- A step reads its run first. A compaction that meets damage stops a store's checkpoints, and these tables are old and seldom read.
- It goes on beside a snapshot, or a store that is always being backed up would never merge.

## What it costs

`store.BenchmarkAging` writes commits of 100 bytes, all into tables, on a file system in memory. The machine was overloaded, so the times are upper bounds.
"Afterwards" is a store that took all checkpoints first, as one of 0.6 has.

| Checkpoints | Commits in each | Merging | Tables | Kept, MiB | Written, MiB | Longest step |
|---|---|---|---|---|---|---|
| 500 | 250 | never | 533 | 21 | 54 | |
| | | always | 52 | 20 | 92 | 74 ms |
| | | afterwards | 17 | 20 | 79 | 229 ms |
| 5,000 | 250 | never | 1,885 | 210 | 597 | |
| | | always | 101 | 203 | 1,032 | 184 ms |
| | | afterwards | 41 | 203 | 804 | 357 ms |
| 5,000 | 5 | never | 1,922 | 6.1 | 45 | |
| | | always | 58 | 4.4 | 92 | 95 ms |
| | | afterwards | 14 | 4.3 | 49 | 93 ms |
| 300 | 5,000 | never | 258 | 235 | 580 | |
| | | always | 127 | 234 | 679 | 325 ms |

So merging writes a light load's rows about twice more, and adds 17% with checkpoints of 5,000 commits. Contents that stay in the log are never rewritten. A store of 0.6 is rewritten about once.

A real node of 0.6 with 24 shards and 6,162 tables was restarted with this release, under 300 commits a second. It had 501 tables after 7 s, and an audit opened all 480,972 versions.
Its p99 was 36 ms and 29 ms in the first two runs of 3 s, which include its start, and then 15 to 22 ms. Under 0.6 it had been 9 to 20 ms. That was one run on an overloaded machine, so it shows no more than that p99 stayed under 50 ms.

## A store's size

Each heartbeat listed all tables to size a store. Pebble's metrics have the sum, but they wait for any write of the manifest, so a full disk would have stopped the node's heartbeats. The store adds up Pebble's events instead, and each list puts the sum right.
