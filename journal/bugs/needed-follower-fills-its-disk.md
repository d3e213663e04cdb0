# A follower that was needed for a moment filled its disk for good

Status: fixed

**Found by** running the end-to-end tests while their processes were stopped for one or two seconds at random.

**How it showed.** In `e2e.TestOneNodeWithASmallDiskHoldsNobodyUpAndReturns`, 3 times of 10, the node with the small disk never had room again, in spite of a retention.
Its status said only that a write had waited, and not that it was short of space. We first took that for a status that came at a bad moment, and then for a burst of entries in flight.

**Cause.** A follower with under half of its reserve takes entries only if its leader refuses commits, and it lacks at most 48.
A leader refuses as soon as its other follower is silent for one time-out. The follower then took up to 48 entries, whatever their size, and its log waited for room.
So it could not apply the retention that would have made some. That takes a disk whose half reserve is smaller than those entries.

**Fix.** It also declines if the committed entries that it lacks would take over half of its free space, judging by the size of those in the message (`replica/shortage.go`).
A node's status names a shortage beside any other problem (`admin/status.go`).

**Test.** `scenario.TestAFollowerThatIsNeededForAMomentTakesNoBacklogThatFillsItsDisk`, `admin.TestNoOtherProblemHidesAShortageOfSpace`.

With the fix, the end-to-end test still failed once in 20 runs under the same stops. [A copy can fill the disk too](copied-entries-fill-the-disk.md).

**Cost.** If the other follower stays away, the shard waits for it or for room, as it does when more than 48 entries are lacking. The size was an estimate, which [entries of unequal sizes misled](small-backlog-declined-stops-reads.md).
