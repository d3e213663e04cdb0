# `accept-loss` failed if the map changed while it verified the backup

Status: fixed

**Found by:** Independent testing of the recovery tools.

**How it showed.** The command failed with "the map has version 29 by now", changed nothing, and had to be run again.

**Cause.** A plan holds for one version of the map, which was read before the backup was verified. The cluster changes its map by itself, as when it moves replicas.

**Fix.** The command makes the plan again, with all its checks, but does not verify the backup twice. It stops if the new plan would use another part, or lose a child that was not shown.

**Test.** `scenario.TestALossIsAcceptedThoughTheMapHasChangedSinceThePlan`.

**Cost.** None.
