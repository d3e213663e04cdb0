# A suspended rollout blocked its own revert

Status: fixed

## Who found it

Independent testing of aborts and reverts, on real processes.

## How it showed

A rollout was suspended, as by Ctrl-Z. A revert with the same state directory waited out its time-out, reverted nothing, and gave an error that read like an outage.

## Cause

The stopped process kept the directory's lock, and the revert saved an intent before each commit.

## Fix

The command saves no intents. Its caller has the ID, and each commit expects a version that no run can see differently, so it could always be repeated from another machine. It still reads and keeps proofs in the directory.

## Test

`e2e.TestARevertDoesNotWaitForTheStateDirectorysLock`

## Cost

`pending` does not list the commits of a revert that was killed. Running the revert again settles them.
