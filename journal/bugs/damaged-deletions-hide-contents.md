# A damaged table of deletions hid intact contents

Status: fixed

**Found by:** Independent testing of the storage.

**How it showed.** Under a retention, one bit flipped in a tiny table on each of two nodes, and the third got a new disk. 360 of 400 heads were then called damaged, though none of their bytes had changed.

**Cause.** A sweep's deletions lie in one block whose range spans all older contents. Every look-up in that range met the damage first, so a copy sent placeholders.

**Fix.** A row of contents never changes. So where a look-up meets damage, the tables are read one by one (`store/hidden.go`). A copy leaves out what its sweep had dropped.

**Test.** `store.TestADamagedTableOfDeletionsHidesNoContents`.

**Cost.** Each such look-up opens the tables again, which was not measured.
