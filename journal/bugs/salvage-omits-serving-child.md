# A salvage in the middle of a split left out a child that had served

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

The control group stopped during a split, the child went on to confirm commits, and then the anchors were lost. The salvage had no part for the child, and called itself intact.

## Cause

A child that the map still called unborn was taken only if a replica had joined its group. None has while its node waits for the anchors.

## Fix

A salvage asks such a child's replicas for their logs, and takes the child if one has any. If none has, or only the parent is salvaged, the parent's part names the child as `NOT READ`.

## Test

`scenario.TestASalvageTakesAChildThatTheMapCallsUnborn`.

## Cost

A few more requests for each unfinished split. That was not measured.
