# Two names with one hash share a limit on live bytes

Status: fixed

## Who found it

The developers knew of it. Independent testing of the clients found the second form.

## How it showed

Among 600,000 names, about 40 pairs have the same 32-bit hash. One of a pair got `over quota` for the other's objects.
One could also pass its own limit by replacing the other's heads, which counted as its own.

## Cause

Each object's stored row has only that hash of its head's author, so that it fits in the spare bytes of a cached object.

## Fix

Before a leader refuses any client for its live bytes, it reads the receipts of the heads with that client's hash, and from then on keeps each name's sum in memory (`internal/server/store/twins.go`). Meanwhile it answers "busy".
Until then, a commit that fits only in place of the head passes only if that head's receipt names the client. Nothing that replicas store has changed.

A count reads all of a shard's rows, and one lowered limit could ask for 60,000. So one runs at a time, for all who have asked by then.
At first the leader counted only for pairs that the register showed, which missed the names that the first release enrolled. A longer hash was rejected, since it needs a new feature level and a pass over every row.

## Tests

`scenario.TestNamesWithOneHashHaveTheirOwnLiveBytes` and `TestAClientGetsNoRoomFromAHeadOfANameWithItsHash` failed before. `store.TestHeadsThatAreReplacedWhileTwinsAreCounted` and `TestAuthorsWhoAskDuringACountShareTheNext` check the count.

## Cost

A client's first refusal by each leader waits for the count. In one run, with 300,000 heads of that client in one shard and the whole cluster on three cores, the command ended after 6.9 s instead of 1.9 s. Another writer's p99 meanwhile was 19 ms instead of 12 ms.
