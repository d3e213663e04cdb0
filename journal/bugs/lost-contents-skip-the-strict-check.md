# Once some contents were lost for good, `status --strict` read no store

Status: fixed

## Who found it

An independent reading of the command, before its release.

## How it showed

With one version lost on every replica, `status --strict --wait 1h` would wait the hour, and list only that version. The manual then allowed a wipe, though no store had been read for other damage.

## Cause

The command has the stores read only once all else passes, and lost contents had just become a reason to fail.

## Fix

If they are the only problem, it has the stores read, and waits no longer. It still fails, but with the code `damaged`, by which a script or an upgrade can go on.

## Test

`clustercmd.TestLostContentsKeepNoStoreFromBeingRead` and `clustercmd.TestAFailedStatusSaysOnlyWhatItKnows`.

## Cost

None.
