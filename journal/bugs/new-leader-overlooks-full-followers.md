# A new leader took commits although its followers were short of space

Status: fixed

**Found by:** The scenario `TestFullFollowersTakeANewLeadersFirstEntry`, with seeds 3, 12, 15 and 16.

**How it showed.** Both followers were short of space, and a commit that came just after an election was made. The verdict was right, but the commit used their reserves, as would all others that had waited for the election.

**Cause.** A follower told of its shortage only in answers to heartbeats. A new leader serves before its first heartbeat, and counted a follower that had only voted as having room.

**Fix.** A short follower says so in its acknowledgements too, which earlier releases ignore. The leader acts on that at once, and counts a follower as having room only once it has answered (`replica/shortage.go`).

**Test.** `scenario.TestANewLeaderKnowsAtOnceThatItsFollowersAreShortOfSpace`.

**Cost.** With one follower short of space, a new leader turns commits away until the other has answered it.
