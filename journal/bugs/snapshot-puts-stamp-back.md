# A write replaced a newer version after `reconcile` and a rollback of its state directory

Status: fixed

## Who found it

A comparison of release 0.5 with the manuals of the file systems that it relies on.

## How it showed

A `commit` waited for its input, or a write in a paused gateway's socket. `reconcile` ran, a newer change committed, and the state directory went back to a btrfs snapshot. The old write then committed.
Moving the directory aside, working on a copy, and moving it back did the same on ext4.

## Cause

The only traces of the `Open` were a mark and a change time in that directory, and such a restore puts both back.

## Fix

[The shard keeps the `Open`](../opens.md), from feature level 4 on.

## Test

`e2e.TestReconcileStopsACommitWhateverBecomesOfItsStateDirectory`, and the erased marks in `ledgerlock.TestNoWriteThatBeganBeforeAnOpenCommitsAfterIt`.

## Cost

Until an upgrade from 0.5 is finished, no restore is noticed. `reconcile` says so.
