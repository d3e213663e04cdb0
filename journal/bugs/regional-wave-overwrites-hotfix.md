# A regional profile's run overwrote a hotfix that the rollout's record knew of

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

An admin began a rollout under `site/`. A hotfix went to `site/eu/2/config`. A profile that may write only `site/eu/` carried the ID on under that prefix, replaced the hotfix, and exited 0.

## Cause

A record that a run could not read was taken for proof that no run had begun. So the run recorded the present heads as the starting ones.

## Fix

A starting head is now certain only if it comes from a run that had proof that it was the first. Other records are marked as presumed (`internal/client/fleet/presumed.go`).
Before it stores anything, a run reads the receipt of each presumed head that it would replace, and refuses if that is not older than the ID.

- Counting such an object as moved was rejected. An ID may be minted days early, and a closure is for ever. After a refusal, a new ID goes through.
- A profile that may not read every object [asks the shards](regional-rollout-refused-after-loss.md) for that proof. For a while, one for a top directory went by a mark that each first run set. That [was not safe](released-rollout-hotfix-overwritten.md).
- Marking a record is needed because a run records more objects than it names. Without it, a canary run would pass the hotfix off as a starting head for the next run.
- A first run waits until the cluster's clock has reached its ID's date. Otherwise a fast clock could date the ID after a hotfix.
- After an accepted loss, all IDs have one date that lies ahead of the clock. So the head's own ID must be older too. That was [not enough](regional-run-overwrites-hotfix-after-loss.md).

The record keeps format 1. Records of the second release have no mark and stay trusted, so its rollouts finish. Its clients get no new protection.

## Test

`scenario.TestARegionalRunKeepsAHotfixThatOnlyAWiderRecordKnows`, `TestAnIDThatWasMintedEarlyClosesNothing`, `TestAnyProfileKnowsWhetherItsRunIsTheFirst`, `TestNoRunIsOlderThanItsID` and `TestARolloutWithARecordOfTheSecondReleaseFinishes`.
Three older fixtures minted their ID before they made their objects, under such a narrow profile. They now mint it afterwards.

## Cost

Each run that has something to commit lists all that its profile may read. A run on presumed heads also reads one receipt for each object. The time was not measured.
A profile that may not read the first run's record is refused if one of its objects changed between the minting of the ID and that run.
