# Any writer could stop other regions' runs with the mark of an abort

Status: fixed

## Who found it

A reading of the code suggested it, and the test below showed it.

## How it showed

A profile for `site/us/` aborted a rollout under its own prefix. A run under `site/eu/` that created an object was then refused. Any writer who knew the ID could do the same.

## Cause

An abort's mark was on one object for the whole cluster, and did not say under which prefix.

## Fix

The mark is now on an object under the aborted prefix. Only a writer of the whole prefix may set it, and a writer of any part may look it up (`internal/client/fleet/marks.go`, `internal/server/access/permit.go`). The mark that a run has begun is gone.

The mark for waves stays open to every writer. It is meant to hold back other regions, and a writer could set it by a real run under its own prefix. It only makes a first run there need `--waves`.

## Test

`scenario.TestOneRegionsAbortDoesNotStopAnother` and `access.TestAWriterMayOnlyResolveAndLookUpWhereRolloutsAreMarked`

## Cost

A first regional run that creates objects makes two look-ups for each character of its prefix, side by side. The time was not measured.
