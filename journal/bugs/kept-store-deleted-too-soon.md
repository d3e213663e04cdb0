# A former replica's store was deleted while it could be the last copy

Status: fixed

**Found by:** A review of the rule by which a node lets go of such a store, and then a scenario in the simulator.

**How it showed.** A replica moved while its node was down, the shard was split, and every replica of the child lost its store. The node returned, and deleted the one store from before the split.

**Cause.** The node asked only whether the shard with the store's number was whole, though the store also held the child's range.
The review found a second way. A replica counts damaged contents only once it has asked its peers for them, so just after a scrub its status showed a finished scrub and no damage.

**Fix.** Every shard that has been split off must be whole too, and must have had no loss accepted. A replica's status says whether it has anything to mend, counted or not.

The rule's majority is sound: it rests on one member that has read all of its store, and a member that does not answer only delays it. We also read the majority rule of a salvage (`replica/remains.go`), which deletes nothing.

**Test.** `scenario.TestAStoreThatWasMovedOutOfReachStaysUntilWhatWasSplitOffIsWhole` and `replica.TestDamageThatIsNotCountedYetKeepsAnOldStore`. Both fail without the fix.
A first scenario damaged the contents before the split, and showed nothing, since the parent still had the damaged rows.

**Cost.** Such a store may take its space for longer.
