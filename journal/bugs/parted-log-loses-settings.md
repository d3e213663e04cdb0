# A second restore lost a longer retention, quotas and disowned nodes

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

A restored cluster got a longer retention, a quota, and a disowned node. It was lost too, and restored from the first cluster's archive, which had a join that the record lacked. The retention was short again and dropped contents, the quota was gone, and `ca.pem` verified the disowned node's proofs.

## Cause

Once the two access logs had parted, `MergeAccess` took only names, labels and ended tokens from the record's.

## Fix

It takes the settings too, and repeats the quotas in the new log, so that a third restore finds them.

## Test

`rescue.TestARestoreTakesTheRevocationsAndTheSettingsOfEveryLog`. The histories of `TestARestoreRefusesOrRevivesNothingAfterEveryShortHistory` now have joins, root keys, retentions and quotas.

## Cost

None.
