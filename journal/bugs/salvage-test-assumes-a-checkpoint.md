# A test of a salvage failed when the disk was slow

Status: fixed

## Who found it

A whole run of the tests on a busy machine.

## How it showed

`TestASalvageOfALastStoreGoesPastItsFirstBlockOfRecordsAndADamagedValue` found 58 of its 60 objects.

## Cause

The test took a backup to have the node write a checkpoint, and then deleted the log. But a backup waits only one election time-out for that checkpoint, and otherwise copies the entries. The node's log shows slow syncs in that run, so we take it that the test itself deleted the only copy of the last two commits.

## Fix

That test, and two others of the kind, now wait until the store has the last commit.

## Test

The same test. The failure was not reproduced.

## Cost

None.
