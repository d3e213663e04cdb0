# Background work can take over two thirds of a writer's commits

Status: open

**Found by** a review of the tests. This one's bound had gone from a third to an eighth after it failed.

Known issue: While a repair, a split and a backup all run on disks that they saturate, a writer may make only a fifth to a half as many commits as usual. Nothing is lost. Put off splits and backups until a repair has ended.

**How it showed.** With seeds 1 to 12, a writer made 21 to 35 commits in a second, and 82 or 83 without the background work. The fewest in any run were 18.

**Cause.** A commit needs two disks, and each gives up to half of its time to steps that last as long as five commits.

**What was tried.** A source shortened its steps on a slow disk, down to 64 KiB. With steps of up to 15 ms the writer made 25 to 40 commits (8 seeds), and with 7.5 ms 25 to 45 (16 seeds), so some runs stayed under a third.
We took that out again. By the code, short steps keep each write under the 20 ms from which background work gives up any of its share. A lower limit would slow every repair beside an ordinary load.

A job rests for at most one time-out, so three jobs with long steps take more than their share. With rests of up to two time-outs the writer made 25 to 37 commits, and with three or four 24 to 38 (16 seeds each).
With two, and a repair's share cut to a third or a quarter as well, it made 23 to 50. So some runs still stayed under a third, and the work took longer. We kept none of it.

**Test.** `TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork` in `internal/testing/scenario` is expected to fail. With one backup it once needed at most 6 tries, and at `e5db4824` it needed 140: the writer then made 29 to 44 commits in ten tries.
We did not find which change did that. So it now runs eight backups, as many copies as a backup of many shards has. The writer then made 14 to 25 in four tries.
`TestCommitsKeepTheirShareOfTheDiskBesideARepairASplitAndABackup` requires a fifth.

**Cost.** None.
