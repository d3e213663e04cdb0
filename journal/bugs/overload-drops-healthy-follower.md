# An overloaded leader dropped a healthy follower

Status: fixed

## Who found it

The project's own scenario, when it was run with other seeds.

## How it showed

`TestOverloadedLeaderKeepsAFollowerThatIsALittleSlower` failed with seeds 5, 7 and 109 of 120. The follower left its group to copy a store, so the shard had no replica to spare.

## Cause

A leader waits for a follower only on credit, which it earns while it is busy. As an overload began it had earned little, and one slow write of the follower used that up.

## Fix

An overload begins with the whole credit, 0.9 s, if there has been none for three times as long (`replica/throttle.go`). A leader counts as overloaded while its pipeline is full and calls for another full entry wait.
Earning faster still would have made a leader with time to spare wait too.

## Test

`scenario.TestFollowerOutlastsOneSlowWriteAsAnOverloadBegins` stalls the follower's disk on purpose, and failed without the fix with each of 8 seeds.
The three seeds are cases too, though any change to what is sent gives them another course.

## Cost

A follower that hangs just as an overload begins holds the shard up for as much as 0.9 s, once, as it already could later in one. Throughput on real machines was not measured.
