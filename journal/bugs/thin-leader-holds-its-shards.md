# A leader with a thin uplink stopped its shard for a minute

Status: fixed

**Found by** independent testing of the core. It came with the fix for [large commits on slow links](large-commit-stops-shard-on-slow-links.md), and was never released.

**How it showed.** Only the leader's uplink fell to 10 Mbit/s, and 32 clients committed 1 MiB each. Another client's small commit took 45 to 63 s, though both followers were healthy.

**Cause.** A follower's election clock stood still for as long as the leader's long entries kept arriving. The leader could not hand over either, since no follower had caught up.

**Fix.** After 20 election time-outs of backlog, a follower's clock runs again, if it has links to a majority that have not lately been backlogged (`replica/election_backlog.go`).
An idle link does not show its width, so only trying another leader can tell. If that one's links are thin too, it stays.

**Test.** `scenario.TestALeaderWhoseOwnLinksAloneAreThinIsReplaced` and `scenario.TestLeadersAreNotReplacedInTurnWhenAllLinksAreThin`. The case above took 6.1 s in one run.

**Cost.** Where all links are thin, a backlog of over 6 s now causes an election, and the preferred leader's return may cause another: one or two in a simulated minute, with 16 seeds.
