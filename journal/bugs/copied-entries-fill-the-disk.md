# The entries of a copy filled a follower's disk for good

Status: fixed

**Found by** running the end-to-end tests while their processes were stopped for one or two seconds at random.

**How it showed.** In `e2e.TestOneNodeWithASmallDiskHoldsNobodyUpAndReturns`, once in 20 runs, the small disk filled within a second of the replica's falling behind the leader's log.
The node said only that a write had waited, and never had room again, in spite of a retention. A scenario shows the same. That it is the cause of that one run is likely, but was not traced.

**Cause.** A copy ends with the entries that its source has not stored yet. It holds them in memory and writes them all at once, so no measurement of the disk showed them, and `fitsRows` let them all in.
The log then waited for room, and could not apply the retention that would have made some.
A source stores its entries first if they take 4 MiB, but waits only one election time-out for that. So it takes a very small disk, or a source that stalls.

**Fix.** A copy counts the entries that it holds (`replica/copyroom.go`). It waits if they would leave under a quarter of the reserve, or a new replica's would take the room of commits.
Like any waiting copy, it starts again once its sources have dropped contents.

**Test.** `scenario.TestACopyTakesNoEntriesThatFillItsDisk`.

**Cost.** A copy whose entries would only just have fitted now waits for room too.
