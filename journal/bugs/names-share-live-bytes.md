# Two names with one hash share a limit on live bytes

Status: open

## Who found it

The developers knew of it.

## How it showed

Among 600,000 names, about 40 pairs have the same 32-bit hash. One of a pair got `over quota` for the other's objects.

## Cause

Each object's stored row has only that hash of its head's author, so that it fits in the spare bytes of a cached object.

## Fix

Before a leader refuses a client whose hash another registered name has, it reads the receipts of that hash's heads, and from then on keeps each name's sum in memory (`internal/server/store/twins.go`). Meanwhile it answers "busy". Nothing that replicas store has changed.

A longer hash was rejected, since it needs a new feature level and a pass over every row. So was counting for every client that is over its limit: each count reads all of a shard's rows, and one lowered limit could start 60,000 of them. So the register has to show the pair.

## Tests

`scenario.TestRegisteredNamesWithOneHashHaveTheirOwnLiveBytes` failed before, and `store.TestHeadsThatAreReplacedWhileTwinsAreCounted` checks the count. `scenario.TestNamesWithOneHashHaveTheirOwnLiveBytes`, whose names are not registered, is expected to fail.

## Cost

One pass over a shard's rows for each such pair that reaches its limit, on each leader. It was not measured.

Known issue: A client can get `over quota` for the objects of a name that the register lacks, such as one that the first release enrolled, if the two names have the same 32-bit hash. Enroll that name again, which registers it.
