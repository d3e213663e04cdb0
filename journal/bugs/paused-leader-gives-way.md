# A leader took a short pause of its process for a hung disk

Status: fixed

**Found by:** The scenario `TestOverloadedNodesKeepTheirLeader`, with seed 91.

**How it showed.** All three nodes were starved alike, and the leader handed over, which cost an election of four seconds.

**Cause.** It woke to a write that had waited 385 ms, whose anchors' answers it had not read yet. Its followers' last reports were from before the trouble, so it took itself for stuck.

**Fix.** The time by which a tick is late does not count towards that (`replica/handover_slow.go`). A write that really hangs is found at the next tick.

**Test.** `scenario.TestALeaderDoesNotTakeAPauseForAHungDisk`.

**Cost.** A stuck leader that was also paused hands over one tick later.
