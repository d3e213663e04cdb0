# Different damaged heads stop a shard if their tables overlap

Status: fixed

**Found by:** Independent testing of the storage.

**How it showed.** One bit flipped in another head on each replica, each in another table. Every head had two intact copies, but the shard stayed down, and a salvage saved nothing.

**Cause.** A block of a small, new table spans nearly all names. If it is damaged, its store can't tell which of those heads it had replaced, so it can vouch for none of them.

**Fix, in part.** If no peer can supply some heads or values, a rebuild or a salvage undoes a flipped bit in their block by its checksum, and takes the rows [if a receipt or a peer confirms them](undone-bit-gives-wrong-head.md) (`store/unflip.go`).

**What that left.** We weighed reading each table alone, and taking each head's newest row from any replica. That is wrong if a session was opened on an object in a span of entries that is in a damaged block on every replica: it leaves no record, so nothing shows that a row is missing. Such a span can't be ruled out without knowing which entries each table covers. Pebble clears the sequence numbers that would tell, in the tables that it has compacted. So it was not built.

**How it was closed.** An `Open` now [leaves a record](../heads-from-records.md), so a replica remakes its heads from its records and reads none of the damaged ones. No bit of a head is guessed any more.
`scenario.TestWorseDamageInAnotherTableOfHeadsOnEveryReplicaLosesNothing` now asserts that, and the simulator damages every store at once.
