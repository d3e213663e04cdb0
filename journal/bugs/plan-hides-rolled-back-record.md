# A restore's plan gave no hint that its record had been rolled back

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

The site was lost with its anchors, and the shared directory came back from before a revocation. The restore let that client in.

## Cause

Nothing can see such a rollback, and the plan said nothing of where the record ends.

## Fix

The plan gives the number, the author and the time of the record's last entry, in its text and as `record` in its JSON. The rollback itself stays outside the fault model, since no witness is left.

## Test

`e2e.TestARestoreThatCannotWriteTheRecordLeavesTheOldClusterAsItWas` reads that line.

## Cost

None.
