# Starved nodes with slow disks lost their first leader after a power cut

Status: fixed

**Found by** putting back the limit of `TestSlowNodesElectALeader`, which had gone from 5 s and 25 writes to 60 writes.

**How it showed.** One case of 14 failed, with seed 12 of the first 100. Its fifth commit came after 44.7 s, and the limit is 43 s.

**Cause.** The nodes joined their anchors seconds apart. One that had not written yet reported no delay, so each node that did write found itself much slower than its peers.
It stayed so for its probation, and handed over the shard as soon as it had won it. That cost two more elections.

We first guessed that a follower's time-out was too short, and then that the leader took itself for stuck. A wider margin for that changed nothing.

**Fix.** A peer counts as a measure only once it has finished a write (`health/judge.go`).

**Test.** `health.TestAPeerThatHasNotWrittenIsNoMeasure`. `scenario.TestTheFirstNodeToJoinItsAnchorsDoesNotTakeItselfForSlow` shows the cause on whole nodes.
`TestStarvedNodesKeepTheirFirstLeaderAfterAPowerCut` runs the case that failed with 16 seeds and the same limit.

**Cost.** None.
