# A compaction that found no room kept the space of its table

Status: fixed

**Found by:** Checking flushes and compactions for a fault that had been fixed for ingested tables.

**How it showed.** Each attempt that failed at a write left a deleted file open, so the disk did not get its space back.

**Cause.** Pebble syncs a table when it closes it, even one that it has given up. If that sync fails, it does not close the file.

**Fix.** The store's file system closes any table whose sync fails (`pebblefs/buffer.go`). That replaces the fix for ingested tables. A flush on a full disk waits for room below that layer, as before.

**Test.** `store.TestTheTableOfACompactionThatIsPutOffIsClosedToo`. Our first form passed without the fix: its table was so small that only the final sync failed, and Pebble does close the file after that one.

**Cost.** None.
