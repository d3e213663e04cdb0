# A regional abort does not stop a wider run that is creating objects there

Status: fixed

## Who found it

Independent testing of the rollouts suspected it from the code. The test below showed it.

## How it showed

An admin's run with `--create` is under way on `site/`. A profile with rights only to `site/eu/` aborts the rollout there, and exits 0. The run then creates the objects under `site/eu/` that it had yet to reach.

## Cause

An abort stops a run that is under way by closing the ID on each object. The names of those that don't exist yet are only in the wider record, which the region may not read, and no listing shows them.

## Fix

Before it commits, a run creates a hidden notice beside each object that it would create, and then reads the records again (`internal/client/fleet/creations.go`). The region may list those, so its abort closes the ID there too. Of a run and an abort that race, at least one sees the other.

A look for an abort before each creation was rejected, since the abort can still end between that look and the commit.

## Test

`scenario.TestARegionalAbortStopsAWiderRunThatCreatesObjects` and `TestARegionalAbortThatRacesWithACreationIsFinal`

## Cost

One more commit, and one hidden object for good, for each object that a rollout creates, and one more listing. The time was not measured. Such an object's name may have 463 bytes, where it could have 512. A run of the second release makes no notices, and an abort of that release reads none.
