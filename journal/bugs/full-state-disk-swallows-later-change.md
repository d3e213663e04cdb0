# A state disk that filled during a commit made it answer a later change

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

The disk filled while a line waited for its reply. The line exited 0, with a note that it could not drop its intent. After B, a new commit of A exited 0 with the old receipt.

## Cause

A drop needed a new block, in the log or in a file of its own. The command turned `Close`'s error into a note.

## Fix

On a full disk a drop is spelled in the name of an empty file (`internal/client/intent/aside.go`). If even that fails, `Close` returns an error as before, and a line that has committed exits 4, so that its repeat takes the intent.

Reserving the drop's bytes in the log was rejected, since a process that lacks the lock can't use them.

## Test

`ledgerlock.TestAToldVerdictIsNeverInDoubtAgain`, `ledgerlock.TestADropThatAFullDiskHasSetAsideIsMergedByEveryWriter` and `e2e.TestALineThatCannotDropItsIntentAsksToBeRepeated`

## Cost

A line can print `committed` and exit 4. The second release does not read those files.
