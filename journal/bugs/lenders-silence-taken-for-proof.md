# Four more ways to borrow could lose the record of a closed ID

Status: fixed

**Found by:** A reading of every path that fills a gap from another copy, after [the same fault in a salvage](salvage-borrows-thinned-records.md).

**How it showed.** Each of these has a test that failed. In the first two, the backup's log then committed an ID that had been closed.

| Path | What went wrong | Test |
|---|---|---|
| `backup combine` | It replaced all records in a hole with the other backup's, and closed the hole. That backup's store may be the later one even if its log ends first, and its retention had dropped a closure that the salvage still had. | `scenario.TestCombiningDropsNoRecordThatALaterStoresRetentionHasDropped`, which declares the hole in the manifest |
| A salvage's borrowing | A store from before a split borrowed from one that had given up the child's range. Its part then stood in for the child's. | `scenario.TestASalvageBorrowsNoRecordsOfARangeThatALaterStoreHasGivenUp` |
| A patch of heads | The peer had remade the head after its retention had dropped a closure. The head looked unchanged, but its highest ID was too low, so the closure would not be looked for. | `store.TestAHeadThatWasRemadeBehindALaterHorizonPatchesNothing` |
| An import | A second import that fails, such as that of a seed which is cut short, overwrote the first one's rows with a later store's. The first could still end at an earlier entry. | `store.TestAnImportEndsNoEarlierThanItsRows` |

**Cause.** A row that a later store lacked was taken never to have existed. A rebuild and a salvage each had their own list of what a later store drops, the two lists differed, and combining had none.

**Fix.** `store/lending.go` has the one rule for where a lender's rows are whole. Outside that range a rebuild fails, and a salvage or a combined backup takes the records that it can get and keeps the hole.
A salvage's hole now ends with the damage, where it used to span the lender's whole frame. A store with a later horizon patches no head once the asker has begun to restate. An import also counts the sources of later imports. Combining verifies its lender first.

The common rule is wider than the rebuild's was in one case. A store that is not complete may now borrow from a later one that shows no undated drop, as a salvage already did.

**Paths that had no such fault.**

| Path | Why | Test |
|---|---|---|
| Scavenging | Its whole range is a hole, whatever it finds there. | `scenario.TestASalvageCountsScavengedRecordsAsAHole` |
| A split snapshot, in a repair or a salvage | A parent's retention stands still until the split ends, and it decides nothing more about the child's objects. | `TestParentDropsNothingWhileItsChildMayNeedIt` |
| Mending and filling contents | A placeholder gives way only to contents that are present, and stays otherwise. | `TestMendTakesOnlyWhatThePointerPromised`, `TestAnAncestorsRowMustBeTheRequestOfItsReceipt` |
| Forgetting contents that a peer has dropped | The peer's sweep must have passed them, and they must have been replaced in the store itself. | `TestAStoreForgetsOnlyDamagedContentsThatAPeerHasDroppedAndThatAreReplaced` |
