# Snapshots from before the finish take an upgraded cluster back to level 1

Status: fixed

**Found by** independent testing of the upgrade, before its release.

**How it showed.** Every `data/` was saved just before `finish-upgrade`, and a commit was confirmed after it. All hosts then rebooted on those snapshots. The cluster served the old contents, and asked for no word.
It also happened with the anchors put back one at a time, each after the last had passed `/readyz`.

**Cause.** The finish was recorded only in `data/`, which is what went back. And an anchor that did not know its level took it to be 1, where it was ready at once, even on an empty disk.

**Fix.** At the finish, an anchor writes its set into its folder, as `init` does for a new cluster. It then has level 2 on any disk. At level 1 it is ready only once a node has written to it.

**What remains.** A snapshot of the whole host takes the folder back too, and perhaps the program. Asking for the word at level 1 would not cover that, and would stop a rolling upgrade whose anchors restart together.

**Tests.** `anchor.TestAnUpgradedFolderHasLevel2OnAnyDisk` and `TestAnAnchorThatLooksLikeLevel1IsReadyOnlyOnceANodeHasWritten`.
