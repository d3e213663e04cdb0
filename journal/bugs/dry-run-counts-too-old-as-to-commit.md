# A dry run said "6 to commit" for an ID that could never commit

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

The ID was older than the history retention. The real run then committed nothing, and advised running it again.

## Cause

Every object with no verdict counted as unsent, whatever the cause.

## Fix

The counts have `too_old`, and a dry run leaves those objects, and the ones on a halted shard, out of `unsent`. Both kinds of run advise a new ID.

## Test

`scenario.TestADryRunDoesNotPromiseCommitsUnderAnIDThatIsTooOld`

## Cost

None is expected, and none was measured.
