# A `chmod -R` or a hard-link copy of the state directory closes a running write

Status: open

## Who found it

Independent testing of [the fix that caused it](restore-erases-reconciles-mark.md).

## How it showed

A `commit` waited for its input during a `cp -al` of its state directory, and was then closed as `resolved`. A gateway answered 503 once. Every verdict was true. Release 0.4 commits both.

## Cause

The stamp is the change time of `intents.log.lock`. A new link, mode or owner changes that too, and so looks like a restore.

## Fix

Two other stamps were built, and each let a write go on after an erased `Open`. Two more designs were only considered.

| Design | Why not |
|---|---|
| The time of the last write (built) | A restore in place puts it back. |
| The birth time of a file that each `Open` spoils and replaces (built) | A hard link brings the old inode back, and a restore in place its contents. Only the change time then differs, as after a `chmod`. |
| Ask the shard whether the fence has moved | A write that waits for its input, or in a gateway's socket, has no earlier fence to compare. |
| Have inotify record writes to the file | It works only on Linux, and for a local file system. |

The stamp stays, since without it a write can commit after `reconcile` has said that none can.

## Test

`intent.TestAChangeOfModeStopsNoWrite` is expected to fail. `intent.TestARestoreThatLooksLikeAChangeOfModeHidesNoOpen` fails with either of the stamps that were built.

## Cost

The closed change needs a new ID.
