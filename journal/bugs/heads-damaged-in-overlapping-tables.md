# Different damaged heads stop a shard if their tables overlap

Status: open

**Found by:** Independent testing of the storage.

**How it showed.** One bit flipped in another head on each replica, each in another table. Every head had two intact copies, but the shard stayed down, and a salvage saved nothing.

**Cause.** A block of a small, new table spans nearly all names. If it is damaged, its store can't tell which of those heads it had replaced, so it can vouch for none of them.

**Fix, in part.** If no peer can supply some heads or values, a rebuild or a salvage undoes a flipped bit in their block by its checksum, and takes the rows [if a receipt or a peer confirms them](undone-bit-gives-wrong-head.md) (`store/unflip.go`).

**What is left.** We weighed reading each table alone, and taking each head's newest row from any replica. That is wrong if a session was opened on an object in a span of entries that is in a damaged block on every replica: it leaves no record, so nothing shows that a row is missing. Such a span can't be ruled out without knowing which entries each table covers. Pebble clears the sequence numbers that would tell, in the tables that it has compacted. So it was not built.

**Test.** `scenario.TestAFlippedBitInAnotherTableOfHeadsOnEveryReplicaLosesNothing`, `scenario.TestASalvageUndoesAFlippedBitInHeadsThatNoCopyCanVouchFor` and `store.TestOneFlippedBitAmongTheHeadsIsUndoneAndNoMore`. `scenario.TestWorseDamageInAnotherTableOfHeadsOnEveryReplicaLosesNothing` is expected to fail. The scenarios' helper for damaged rows now flips two bits, so that they still test what peers supply.

**Cost.** None.

Known issue: If every replica of a shard has damage among its heads at once, in blocks whose ranges of names overlap, the shard may refuse service, though the heads themselves may differ. It recovers if two of them have only a flipped bit, and not the same one. A block of newly changed heads can span nearly all names. Nothing is deleted, and one replica with intact heads is enough to avoid it.
