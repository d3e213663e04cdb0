# On a full disk an old base outstayed its retention, so the archive stayed stopped

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

With `--keep 40s`, the old base was still there after 140 s and a restart.

## Cause

Its age was measured by the time in the last segment, which stands still while nothing can be written.

## Fix

The archiver asks the control group for a fresh signed time.

## Test

`scenario.TestAnOldBaseGoesWhileTheStoreIsFull`.

## Cost

One call to the cluster for each audit.
