# Reads depose their leader while the anchors' disks are slow and busy

Status: fixed

**Found by** running a restored cluster on real processes, with every sync delayed by 300 ms. Any cluster has it, if one shard is only read while another group is written.

**How it showed.** `get` timed out after 45 s with "shard 4 has no leader". Each new leader "stepped down to follower since quorum is not active".

**Cause.** While a round of reads is under way, a follower holds back every answer to a heartbeat until its anchors have confirmed its incarnation. An anchor does that only between its syncs.
So the leader heard nothing for longer than an election time-out, and the read began again under the next one.

**Fix.** Once an answer has been held back for a third of an election time-out, the follower also answers each heartbeat at once, without the round's context. Such an answer counts for no read.

**Test.** `scenario.TestReadsOnSlowDisksDeposeNoLeader`.

**Cost.** One more small message for each heartbeat, only while the anchors are that late.
