# A restore that ends during its last renames can't be repeated without the admin's word

Status: open

## Who found it

Independent testing of restores, on release 0.4.

## How it showed

The repeat asked for the anchors of the first attempt, which had never run. Only `--old-cluster-is-off` got past that.

## Cause

The new cluster is recorded before its folders appear.

## Fix

Not made. Recording it afterwards leaves a moment in which a usable cluster is unknown, which is worse. A mark for an unfinished cluster is unsafe in a copy of the directory. A repeat that finishes the first attempt's renames would close it.

## Test

`e2e.TestARestoreThatFailsAtItsLastStepCanBeRepeated` is expected to fail.

## Cost

None yet.
