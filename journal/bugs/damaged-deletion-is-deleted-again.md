# A deleted object was deleted again if its deletion's request was damaged

Status: fixed

**Found by:** Independent testing of the fixes to damaged stores.

**How it showed.** The block with a deletion's request was damaged on every replica. `get` said `damaged` in place of `not_found`, and `delete --expect` committed a second deletion.

**Cause.** A read of a deletion failed without its stored request, though it sends nothing of that. `delete` [takes damaged contents for live ones](delete-refuses-damaged-object.md).

**Fix.** The read answers from the receipt, which says that the version is a deletion.

**Test.** `scenario.TestADeletionIsReadWithoutItsRequest`.

**Cost.** None.
