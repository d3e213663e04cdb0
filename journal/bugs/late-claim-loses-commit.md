# A late claim loses an anchored promise

Status: fixed

**Found by** a model of the anchors, and then shown on real processes in 10 runs of 10. It needs only one anchor to be restored or emptied, which is within the budget.

**How it showed.** An ID that was confirmed as version 2 was signed `closed`, and the status was healthy. With three anchors:

1. A copy of a node starts beside its original. Anchor A answers its claim. Its claims to B and C are late.
2. A is restored, and forgets the claim. The original fills it again.
3. B answers the copy. With A's earlier answer that is a sufficient round, so the copy takes the record of that moment.
4. The original anchors a newer promise on A and C, and acknowledges it.
5. C answers the copy, which writes its older promises to B and C, and joins.

**Cause.** A round added up answers from different moments. At no moment did a majority hold the copy's claim.

**Fix.** A starting node takes its record only from boots that have answered two sufficient rounds (`heldTogether`), which [need not be consecutive](start-needs-the-same-majority-twice.md). They all held its claim at one moment, so the original can no longer reach a majority. That adds a round trip to a start.
At feature level 2, the [ranks](../anchors-fill-themselves.md) close the same hole in another way, so [either guard is enough](../audit-of-the-tests.md#the-second-round-of-claims-is-redundant).

**A fix that fails.** Starting afresh when a late answer shows a newer record does not work. The copy's half-written record has the higher stamp, and wins the next round.

**Test.** `anchor.TestAClaimThatARestoreForgetsHidesNoRecord` lost the record in four of its six scenes before the fix.
