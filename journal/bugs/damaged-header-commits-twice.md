# One bit in the state directory's header made a repeated line commit twice

Status: fixed

## Found by

The journal admitted it, and independent testing of the library showed it on real processes.

## How it showed

A commit lost its reply, one bit of the header of `intents.log` flipped, and the repeated line took a new ID.

## Cause

A header with a bad checksum made the reader skip every record.

## Fix

The reader keeps the intents whose requests name this cluster, with their owners and their drops. It still leaves the heads, which may be another cluster's. The next write makes a new log.

A sibling also lost intents. If an older copy of the log was put back under a running process, and then grew, that process read on from the middle, and its next rewrite left out what it had skipped. It now checks that the bytes before its position are still those that it read.

## Test

`ledgerlock.TestADamagedHeaderLosesNoIntentAndRevivesNone`, for every byte of the header, and `intent.TestALogThatIsPutBackUnderARunningProcessIsReadAgain`.

## Cost

None on a sound log.
