# `accept-loss` never finished while a script enrolled appliances

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** With one `enroll` a second, the command timed out after 30 s each time, and the shard stayed down. Nothing was lost.

**Cause.** Three steps each needed the whole map to stand still for seconds: the look at the cluster, the replacement of the shard, and the release of the new epoch. [Planning again](accept-loss-refused-by-newer-map.md) takes as long.

**Fix.** All three accept a map that differs only in its enrolments and revocations (`internal/operator/rescue/change.go`). A look returns the newer map, so that a backup never lacks a revocation. A change is sent again at once for the newer version. Any other change of the map still needs a new plan.

**Test.** `scenario.TestALossIsAcceptedWhileAScriptEnrollsAppliances`.

**Cost.** None measured.
