# Contents that a retention dropped can be reported as damaged

Status: fixed

**Found by:** The simulator, seed 26 of `TestRetentionsChangeInAStorm`.

**How it showed.** With no damage to any disk, an audit failed with "the contents are damaged on every replica", for a version that had been replaced.

**Cause.** A node was restored from a copy that was taken while it ran, and lacked a segment that its store pointed into. Its peers had dropped those contents under a retention. That had since been lifted, so the restored replica never dropped its pointer. A peer's answer did not tell dropped contents from damaged ones.

**Fix.** A peer names the positions that it has swept, and at which it has neither contents nor a trace of damaged ones. If no peer supplies the contents, the replica drops its pointer, but only for a version that its own store shows to be replaced (`store/dropped.go`). A peer of an earlier release names none.

Independent testing of the storage found a second way. A copy that went past a damaged block sent placeholders for the dropped contents in that block's range, and a split's child kept them for good. A source now leaves out the versions that were replaced before the position that it has swept, and a replica drops such placeholders from an earlier release.

**Test.** `store.TestACopyPastDamageCallsNoDroppedContentsLost`, `scenario.TestContentsThatARetentionDroppedAreNotCalledDamaged`, `store.TestAStoreForgetsOnlyDamagedContentsThatAPeerHasDroppedAndThatAreReplaced`, and that seed.

**Cost.** None.
