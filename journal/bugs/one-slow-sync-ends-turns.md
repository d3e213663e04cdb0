# One stall of the disks left a busy object without turns

Status: fixed

**Found by:** Independent testing of the fix for [turns that lapsed in the log](turn-lapses-in-the-log.md), which brought it. No release had it.

**How it showed.** Twenty writers gave each `Update` of one object 3 s. All syncs hung once, for 1.5 s. From then on half of the calls timed out, and the slowest writer never committed.

**Cause.** By that one wait, no caller had time for two trips through the log, so all were presumed gone. The line does not wait for such a writer's answer, so it never measured the log again.

**Fix.** A wait counts for only 5 s after its end (`turns/clock.go`).

**Test.** `turns.TestCallersGetTurnsAgainAfterOneStallOfTheLog`. We first wrote a simulated scene like the real one, but it passed without the fix on all of 20 seeds.

**Cost.** After such a stall, the object may still go without turns for 5 s.
