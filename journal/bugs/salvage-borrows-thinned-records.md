# A salvage could commit an ID that was closed

Status: fixed

**Found by:** An independent reading of the code, which compared a salvage's borrowing with a rebuild's.

**How it showed.** In a scenario, the latest store had lost its values, and the two earlier ones the record of a refusal. Their logs had a late copy of the refused attempt, and then the ID's closure. After a salvage and a restore, that ID had committed.

**Cause.** The salvage borrowed the row from the latest store, which had dropped the superseded refusal. The log was then decided without it. A later store's history retention could take a fence from remade heads in the same way.

**Fix.** By [the rule that all borrowers share](lenders-silence-taken-for-proof.md), a salvage takes such rows only as a last resort, and records their range as a hole. Its log then ends before the first request that may depend on them, and it says so.

**Test.** `scenario.TestASalvageBorrowsNoRecordsThatALaterStoreHasThinned`.

**Stores of the previous release.** That release does not say when it dropped a refusal. So unless the source's store is complete, which takes feature level 2, a later store's records also count as a hole if one of them was dropped without a date. So they do if a split or a retention may have taken a whole row, or if the lender still runs that release and can't say. Some of those holes lack nothing, yet their part can't seed a repair. The test is `scenario.TestASalvageBorrowsNoRecordsThatThePreviousReleaseHasThinned`.
