# After a loss or a restore, revocations were dated 11 minutes ahead

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

`revocations` showed a time 658 seconds in the future for a name that was revoked just after a restore.

## Cause

The number came from the date for new IDs, which is raised to the loss's floor.

## Fix

It comes from the cluster's time (`link.Pool.Clock`). It still always rises for a name.

## Tests

The end of `e2e.TestARestoreKeepsARevocationThatNeverFinished`.

## Cost

None that we know of. It was not measured.
