# A restore took a cluster that had served for one that had never started

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

With a copy of its directory, an admin restored Monday's backup in production, and started that cluster. It then restored Tuesday's, with no refusal. An ID that could never commit was committed.

## Cause

The check skipped a cluster whose start the lineage lacked. But `resume` records a start only in the directories that it knows of, and not in copies.

## Fix

Every restored cluster counts as one that may have served.

## Test

`lineage.TestARestoreMayHaveServedThoughThisFileLacksItsStart`.

## Cost

After a restore that was never started, a later source needs `--undo-losses` too.
