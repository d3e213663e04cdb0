# Background work can take over two thirds of a writer's commits

Status: fixed

**Found by** a review of the tests. This one's bound had gone from a third to an eighth after it failed.

**How it showed.** With seeds 1 to 12, a writer made 21 to 35 commits in a second, and 82 or 83 without the background work. The fewest in any run were 18.

**Cause.** A commit needs two disks, and each gives up to half of its time to steps that last as long as five commits.

**What was tried.** A source shortened its steps on a slow disk, down to 64 KiB. With steps of up to 15 ms the writer made 25 to 40 commits (8 seeds), and with 7.5 ms 25 to 45 (16 seeds), so some runs stayed under a third.
We took that out again. By the code, short steps keep each write under the 20 ms from which background work gives up any of its share. A lower limit would slow every repair beside an ordinary load.

A job rests for at most one time-out, so three jobs with long steps take more than their share. With rests of up to two time-outs the writer made 25 to 37 commits, and with three or four 24 to 38 (16 seeds each).
With two, and a repair's share cut to a third or a quarter as well, it made 23 to 50. So some runs still stayed under a third, and the work took longer. We kept none of it.

**A second try.** With one backup the test had come to need up to 140 tries to fail, and we did not find which change did that. So it runs eight, as many copies as a backup of many shards has.
Those begin together, and a sync waits behind all their steps. These are a writer's commits in the first second, of about 82, in six simulated runs each:

| Change | One backup | Eight |
|---|--:|--:|
| None | 29 to 43 | 17 to 29 |
| Rests of up to 100 time-outs, which would outlast a copy's peer | 27 to 41 | 40 to 49 |
| Steps of 64 KiB, always | 60 to 64 | 56 to 61 |
| That, and a write counts as slow from 4 ms | 63 to 72 | 66 to 71 |
| Steps of 256 KiB, rests of two time-outs, and slow from 7.5 ms | 52 to 57 | 53 to 62 |

Short steps gained more than in the first try. Our guess is that those began long.
The simulator does not model reading ahead, so on a real disk that has to shrink too. On ours, a script scanned a cold file at 1,014 to 1,112 MiB/s by fetching 1 MiB at once, at 869 to 935 with 256 KiB, and at 436 to 484 with 64 KiB.

**Fix.** A source reads, and reads ahead, 256 KiB for its first frame and whenever its node's writes are slow (`replica/pacing.go`). That is the state in which it already gave up part of its share, so there is no new limit.
Otherwise, and whenever the copy is urgent, it takes 1 MiB as before. Rests are unchanged.

| Simulated | Steps of 1 MiB | The fix |
|---|--:|--:|
| Commits in the first second, one backup, 12 runs | 28 to 44 | 44 to 51 |
| The same with eight backups, 52 runs | 6 to 35 | 35 to 55 |
| Commits in each of four later seconds, eight backups, 10 runs | 2 to 66 | 32 to 67 |
| The repair ends, one backup, 6 runs | 2.1 to 3.0 s | 1.7 to 2.1 s |
| The same with eight backups | 1.9 to 6.4 s | 1.6 to 3.9 s |
| The split and the first backup have ended too, one backup | 3.6 to 8.2 s | 2.9 to 5.6 s |
| The same with eight backups | 5.9 to 12.2 s | 7.8 to 13.6 s |

The gain was not measured on a real disk that is slow. A step ends only between chunks, so one over large contents stays long.

Later one try in about 180 still made only 25 commits. Eight copies had each seen quick writes, and all took long steps at once, so a commit waited 545 ms. Steps are now long only while a node has at most two jobs. The same 30 tries then made 41 to 58 commits, in place of 25 to 57.

**Test.** `TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork` in `internal/testing/scenario`. No test covers the shorter reading ahead.

**Cost.** Many backups at once end later, since commits get the time.
A real backup of 151 MB, on two busy cores, ran at 73, 88 and 93 MB/s before, at 90, 67 and 87 after, and at 73, 79 and 67 with every step forced short.
