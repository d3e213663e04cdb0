# A regional run with `--from` went past a failed canary

Status: fixed

## Who found it

Independent testing of the clients.

## How it showed

An admin's rollout with `--from` stopped at a failed canary in `fleet/eu/`. A profile for that region ran the ID on the other three objects, changed them all, and exited 0. With one file it refused.

## Cause

The region can't read the admin's record, so it goes by the ID's commits. With `--from`, `earlierUses` took every commit on an object that the run did not name for one of other contents, without comparing. A single one passes as an appliance's own use of the ID.

## Fix

`internal/client/fleet/unrecorded.go` compares the commit with that object's file. A regional run also refuses if it has no such file, or if the contents differ and some run has gone in waves, since the canary's file may have been edited.
A region that already had a record overlooked a canary for which that record had no contents, or which a wider run had created. `earlierWaves` now counts both. A canary that the profile may not read is still not counted.

## Test

`scenario.TestARegionalRunFromFilesDoesNotPassAWiderRunsCanary`, `scenario.TestARegionalRunFromFilesAwaitsACanaryThatItsRecordLacks`

## Cost

In those doubtful cases, one appliance's own use of the ID can stop a regional run. It still can't stop an admin's.
