# On slow disks, a distant writer of a busy object lost every attempt

Status: fixed

**Found by:** `e2e.TestDistantWriterOfABusyObjectCommits`, once, on a host whose disk was stalling.

**How it showed.** The distant writer lost 12 attempts. In the simulator, syncs of 100 ms were enough for a writer at 40 ms to lose all of its four.

**Cause.** A writer at the front of the line had 250 ms until its first answer, and that time ran while its request was in the log.
So it heard the head only in the next writer's turn, and its next attempt went to the back of the line. The limit of 5 s on a whole turn counted the log's time too.

**Fix.** A turn's clock stands still from the admission of its holder's request until the log decides it or hands it back (`turns/clock.go`). Copies of a refused attempt don't stop it.

That alone would bring back [the line that never drains](busy-object-never-recovers.md), since each caller that has left would cost a trip through the log.
So the line does not wait for the answer to a writer that is presumed gone. A caller is also presumed gone if it has no time left for two such trips.
This ends a livelock that slow disks had before: with syncs of 30 ms, and 60 writers that each gave an `Update` 3 s every 4 s, none of 900 calls was confirmed. Now 489 are.

**Tests.** `scenario.TestFarWriterGetsItsTurnOnSlowDisks`, `scenario.TestBusyObjectOnSlowDisksKeepsCommitting`, and `internal/server/turns/clock_test.go`.

**Cost.** Near writers now wait for the others' turns on slow disks too. With two near and two distant writers on syncs of 300 ms, the near ones made 17 fewer commits in a minute, and the distant ones 31 more.
A writer that dies holds the others up for its request's time in the log, as well as for its turn.
