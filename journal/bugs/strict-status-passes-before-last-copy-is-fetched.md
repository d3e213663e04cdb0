# `status --strict` passed while a node had the last copy of some contents

Status: fixed

**Found by:** Independent testing of the storage, as a suspicion.

**How it showed.** Two replicas had lost a version while the third was down. That node returned, `status --strict` passed, and the operator wiped it, as the steps after a leak say. The version was then lost.

**Cause.** A replica asks its peers again only every ten election time-outs, and damaged contents were never a problem for `--strict`. A replica that restarted also forgot the damage, until its scrub came to it again.

**Fix.** Damaged contents became a problem until every node that may have them had answered, and [later for as long as they last](late-enospc-leaves-a-hole.md). The store notes the chunks in a file, so a start knows of them at once. A node of an earlier release can't search the stores that it has kept. It counts as having answered, so that it can be upgraded, and is asked again afterwards.

That left damage which no scrub or read had found, as a review of the journal noted. So `--strict` now also has every replica take a checkpoint and read all of its store, and passes only afterwards. The age of the last scrub would not do, since a disk can rot at any time.
Reading the rows was not enough, since Pebble's cache hides a damaged table. So each table is also read by itself. The system's page cache can still hide damage below it.

**Test.** `scenario.TestAStrictStatusFindsDamageThatLeavesOneNodeWithTheLastCopy`, `scenario.TestAStrictStatusWaitsUntilANodeThatReturnsHasBeenAskedForItsLastCopies` and `scenario.TestContentsThatNoNodeHasAreAllThatFailsAStrictStatus`.

**Cost.** While some contents are damaged, `--strict` passes up to ten election time-outs later. It also takes as long as the nodes need to read their stores, so a large cluster needs `--wait`, or `--quick` where no disk is given up.
