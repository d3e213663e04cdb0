# A full disk that was reported at a later write left a hole in a table

Status: fixed

## Who found it

A comparison of the code with write(2), and then a seccomp filter that played NFS. No real NFS was run.

## How it showed

Each of three nodes had the same hole in one table. After a restart, 520 committed versions were damaged on every replica. `status --strict` named them, and exited 0.

## Cause

NFS may drop any unsynced bytes of a file, and reports that once, at the next write or sync. A store wrote them again only if the sync failed. If a write failed, it repeated that write alone, and the sync then succeeded.

## Fix

After either has found no room, all unsynced bytes are written again, in one function (`pebblefs.rewritingFile.recoverFrom`).

The other writers were read for the same mistake, and don't have it:

| Writer | After a write that finds no room |
|---|---|
| The log, an anchor, the access log | Each syncs after every write, and repeats the whole write at the same offset. |
| A compaction, a backup, an archive in a directory, a restore's seeds | The file is given up. |
| A client's state directory | An intent is written and synced in one step. The unsynced records before it may go, as in a power cut, and a reader goes on past a hole. |

Damaged versions are now a problem for `status --strict` for as long as a replica lacks them. They had stopped being one once every node had been asked, since stopping a machine then makes nothing worse. But a script that sees exit 0 takes the cluster for whole.

## Test

`store.TestAFileHasNoHoleWhicheverCallReportsTheFullDisk` drops bytes at random, on 200 seeds. Also `scenario.TestContentsThatNoNodeHasAreAllThatFailsAStrictStatus`.

## Cost

A cluster that has lost contents for good fails `--strict` until a retention drops them, so its admin must read the problems before stopping a machine.
