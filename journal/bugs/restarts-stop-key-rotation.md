# Keys never rotate while every node restarts often

Status: fixed

**Found by:** A reading of the scheduler, and then independent testing of the fixes to key deadlines. The second release has it too.

**How it shows.** With a period of 20 s, and no node that ran for half of that, all 44 commits in 130 s used generation 1.

**Cause.** A scheduler that has just started waits at least half a period, since it does not trust the wall clock. The shards still hear from it, so their keys never count as overdue.

**Fix.** A new process puts a rotation off only until that is half a period late by the cluster's time, and then waits for just 2 s (`untilRotation` in `internal/server/control/schedule.go`).
It does the same if the last rotation is dated more than a period ahead, since the clocks have then been set back. Only the moment at which a leader proposes changes, so every release applies the same entries alike.

**Test.** `scenario.TestKeysRotateThoughEveryNodeRestartsOften` and `control.TestLeadersThatAreSoonKilledKeepTheKeysRotating`

**Cost.** A cluster that has been down for long rotates 2 s after it is back, and not half a period later. A restart while most clocks are wrong by more than half a period can bring one rotation forward.
Leaders that each last for less than 2 s still rotate nothing.
