# A revert exited 0, and left a region on the rollout's version

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

One ID took a common file to `site/eu/` and a special one to `site/us/`. A third run under `site/` took the common file further. The revert then passed over `site/us/` without a word.

## Cause

Only the widest record said what the rollout's contents were, so the region's commits looked like another's use of the ID. `show` chose its objects in the same way.

## Fix

Every record of a run that covers an object now counts (`runsOver` in `internal/client/fleet/survey.go`). Accepting only the trusted ones would not do, since the region's record lies below the prefix.
Accepting all without exception would revert an appliance's own use of the ID. So one kind is still left out: a later record of other contents for a single object, by a profile that could not see the rollout. A revert now names what it leaves for that reason.

## Test

`scenario.TestARevertUndoesEveryRunOfItsID`

## Cost

Not measured.
