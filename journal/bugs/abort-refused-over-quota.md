# A rollout that ran into its quota could be neither aborted nor reverted by its author

Status: fixed

## Who found it

Independent testing with faults from other projects' field reports.

## How it showed

A deployer's rollout reached its limit on live bytes part of the way. Both commands exited 1, since they could not write the record.

## Cause

Both began with a new commit for the record, which the quota refuses like any that grows.

## Fix

The abort [does without its segment](abort-refused-when-short-of-space.md). A revert that is over its quota commits first and stores its record afterwards, when the smaller contents have made room.
That is safe, since each of its commits expects the version in the rollout's receipt. If the record still doesn't fit, the revert exits 4 and says why.

## Test

`scenario.TestARolloutThatIsOverItsQuotaCanBeAbortedAndReverted`

## Cost

None beyond the abort's.
