# A `chmod -R` or a hard-link copy of the state directory closed a running write

Status: fixed

## Who found it

Independent testing of [the fix that caused it](restore-erases-reconciles-mark.md).

## How it showed

A `commit` waited for its input during a `cp -al` of its state directory, and was then closed as `resolved`. On overlayfs, so was the first commit of each boot. Every verdict was true.

## Cause

The stamp was the change time of `intents.log.lock`. A new link, mode or owner changes that too, and so looked like a restore.

## Fix

The stamp is gone, since [the shard knows of each `Open`](../opens.md). Two other stamps had been built, and each let a write go on after an erased `Open`:

| Stamp | Why not |
|---|---|
| The time of the last write | A restore in place puts it back. |
| The birth time of a file that each `Open` spoils and replaces | A hard link brings the old inode back, and a restore in place its contents. |

## Test

`e2e.TestReconcileStopsACommitWhateverBecomesOfItsStateDirectory` and `ledgerlock.TestARestoreWithoutAnOpenClosesNoWrite`.

## Cost

None.
