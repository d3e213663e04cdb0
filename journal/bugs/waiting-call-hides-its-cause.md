# A read of damaged contents could end with only "no leader" as its cause

Status: fixed

**Found by:** The scenario `TestAnAuditNamesAVersionThatNoReplicaCanRead`, with 2 of 150 seeds.

**How it showed.** An audit waited for contents that only a dead node might have. Its error said that the shard had no leader, and did not name the version.

**Cause.** The node holds such a read while it asks its peers again, and tells a client that pings it that calls wait for a leader. If the call ended just then, that replaced the cause that the last try had given.

**Fix.** The error gives both, with the last try's first (`link/call.go`). The node's words for a held call still speak of a leader.

**Test.** That scenario. Seeds 101 and 114 failed without the fix, and seeds 85 to 150 passed with it.

**Cost.** None.
