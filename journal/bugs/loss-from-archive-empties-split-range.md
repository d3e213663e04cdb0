# Accepting a loss from an archive could empty half of a shard

Status: fixed, before any release

**Found by:** A review. We had expected a refusal with a poor message, and wrote a test to see that.

**How it showed.** A shard was lost before its split had ended, or the cluster was rolled back to before a split. The archive had both halves. `accept-loss` took the parent's half for the whole range, and succeeded. Every object of the other half then had no version at all, however old it was.

**Cause.** A parent's store keeps its child's rows until a value says that the split has ended. The absence of that value was taken for proof that the rows are there. An archive has no such values, and each of its parts has only its own range.

**Fix.** The census of an archive's part says that it has only its own range. If the map has the split, the command ends it, and the two halves are accepted one after the other. At first it refused there too, which a review of the journal raised. If the cluster has forgotten the split, it refuses, and offers a restore of the whole cluster, or the last segment before the split.

**An option that we rejected.** The two halves can't go into one store, since their logs use the same positions after the split.

**Test.** `scenario.TestALossIsNotAcceptedFromHalfOfAnArchivedRange` and `TestAParentAndItsUnbornChildBothGoOnFromAnArchive`.
