# A client whose state directory was removed never wrote again

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

Every write of a running program failed with "no such file or directory".

## Cause

The directory was made only once. A busy writer, which keeps its lock, would have failed in the same way at its next rewrite.

## Fix

A write that finds the directory missing lets go of its locks, makes it again, and tries once more. The new log gets all that the client has in memory.

## Test

`intent.TestADirectoryThatIsRemovedIsMadeAgain`.

## Cost

None.
