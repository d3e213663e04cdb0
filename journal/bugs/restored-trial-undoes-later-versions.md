# A record from a snapshot made an agent go back too far

Status: fixed

## Who found it

A review. No release had it.

## How it showed

The state directory was restored to the trial of version 2, while the file held version 4. When version 5 failed, the agent went back to version 1.

## Cause

A record that was on trial gave its good version without a look at the file. Only other records were checked against the versions that followed them.

## Fix

Both are checked. If the file may hold a later version, that is what the agent goes back to.

## Test

`agent.TestARecordFromAnEarlierTrialDoesNotUndoLaterVersions`

## Cost

None.
