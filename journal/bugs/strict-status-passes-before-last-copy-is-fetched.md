# `status --strict` passed while a node had the last copy of some contents

Status: fixed

**Found by:** Independent testing of the storage, as a suspicion.

**How it showed.** Two replicas had lost a version while the third was down. That node returned, `status --strict` passed, and the operator wiped it, as the steps after a leak say. The version was then lost.

**Cause.** A replica asks its peers again only every ten election time-outs, and damaged contents were never a problem for `--strict`. A replica that restarted also forgot the damage, until its scrub came to it again.

**Fix.** Damaged contents are a problem until every node that may have them has answered. The store notes the chunks in a file, so a start knows of them at once. A node of an earlier release can't search the stores that it has kept. It counts as having answered, so that it can be upgraded, and is asked again afterwards.

**Test.** `scenario.TestAStrictStatusWaitsUntilANodeThatReturnsHasBeenAskedForItsLastCopies` and `scenario.TestContentsThatNoNodeHasDoNotFailAStrictStatus`.

**Cost.** While some contents are damaged, `--strict` passes up to ten election time-outs later. Damage that no scrub or read has found yet still can't show.
