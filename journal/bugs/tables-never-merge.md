# A store kept a small file or two for every checkpoint

Status: fixed

## Who found it

Independent testing.

## How it showed

1,121 checkpoints left 931 tables with 8 MB in all. A replica under a light load gained 10,000 files a day. With 158,000, a node used 27% of a core and 750 MB while idle.

## Cause

Rows whose keys only rise have tables of their own, which never overlap, so Pebble only moved them down. Each heartbeat listed all tables to size the store, and so did a sweep for each of its marks.

## Fix

Upkeep [merges runs of small tables](../merging-tables.md), those of earlier releases too. A store's size follows Pebble's events. A sweep lists the tables at most twice. Pebble starts a new manifest at 4 MiB, where a start could have had 128 MiB to read.

## Test

`store.TestTablesStayFewHoweverManyCheckpointsAStoreTakes`, `store.TestAnIdleStoreMergesTheTablesThatAnEarlierReleaseLeft`, `store.TestMergingReportsDamageAndLeavesTheStoreItsCheckpoints` and `store.TestAStoresSizeFollowsItsTables`. In the first case, 777 checkpoints then left 55 tables.

## Cost

Rows of small checkpoints are written about twice more. [The design](../merging-tables.md) has the figures. No format changes.
