# A nearly full follower declined a backlog that would have fitted

Status: fixed

**Found by:** Independent testing of the fix for [a follower that filled its disk](needed-follower-fills-its-disk.md), which brought it. The second release stalls in the same scene, for a cause that we did not trace.

**How it showed.** A follower had 20 MiB of room, and lacked four commits of 1 MB and 24 of one byte. When another node was killed, the shard had no leader, and served no read.

**Cause.** The follower took every entry that it lacked to be as large as those in the first message. The leader kept sending that message, so the estimate never improved.

**Fix.** A leader that refuses commits tells a short follower what the committed entries that it lacks weigh, in a field that Raft ignores in such messages (`replica/shortage.go`).
We did not let the follower take each message that fits by itself, since a backlog that does not fit would then use up the room that a retention needs.

**Test.** `scenario.TestAFollowerThatIsNeededTakesAnUnevenBacklogThatFits`.

**Cost.** A few bytes in those messages. Under a leader of an earlier release, the follower still estimates.
