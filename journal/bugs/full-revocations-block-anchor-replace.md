# Once the revocations were full, a dead anchor could not be replaced

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** `anchor replace` failed with the map's limit of 4 MiB, and nothing could make room.

**Cause.** Revocations, the register and the cluster's own values shared one limit.

**Fix.** `revoke` and the register stop 64 KiB short of it. The rule is in the commands, since replicas of two builds must apply a change alike. So a map that an earlier release has filled to the last bytes stays full.

**Test.** Since 0.4 the revocations are in the access log, and not in the map. `e2e.TestTheRegisterOutgrowsTheMap` replaces an anchor after 5 MB of them.

**Cost.** About 1.5% fewer revocations fit.
