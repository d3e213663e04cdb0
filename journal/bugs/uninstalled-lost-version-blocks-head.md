# After the loss of a version that its file never had, the agent refused the surviving head

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

The file was held at version 1 while versions 2 and 3 were committed. A restore lost version 3. After the release, the file kept version 1.

## Cause

The follower went by the last version that it had offered, not by the last that was written.

## Fix

`clearHead` asks whether the chain has the file's version. See [the missing file](missing-file-stays-missing-after-loss.md), which had the same cause.

## Test

`agent.TestALostVersionThatTheFileNeverHadDoesNotBlockTheHead`

## Cost

After a loss, the agent may read one entry of the history.
