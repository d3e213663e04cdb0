# A salvage did not name a parent's copies that it could not search

Status: fixed

**Found by:** Independent testing of [the loss of an unborn child](lost-split-child-cannot-be-accepted.md), as a suspicion from the code.

**How it showed.** A child lacked some contents, which only its parent's store on a stopped node had. The salvage did not name that store.

**Cause.** The search of an ancestor named only copies that made an offer and then failed. It passed over silent replicas, and stores that do not open.

**Fix.** It names those too (`rescue/fill.go`).

**Wrong guess.** The lead was that `accept-loss` loses those contents, since it ends the split without reading that copy. It did not: the node returned after ten retentions, and the new shard took them from it.
A store's retention counts only from when it has applied the end of the split. So the command still does not wait for such a node, which may never return.

**Test.** `scenario.TestTheLossOfAnUnbornChildNamesAndKeepsWhatASilentParentHas`.

**Cost.** None.
