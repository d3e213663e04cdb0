# A rotation between the replicas' checkpoints kept their damaged stores from being rebuilt

Status: fixed

**Found by:** Independent testing of the storage.

**How it showed.** One store had made a checkpoint after a key rotation, and the other two had not. The first head was damaged in that one, and the values in the others. The shard never served again, and its salvage was `EMPTY`.

**Cause.** There were three, and a single flipped bit among heads or values is now undone, if a receipt or a peer confirms that.

- A request without an object, such as a rotation, was taken to change the object with the empty name. Nothing could vouch for that, so no earlier store could patch the first block of heads.
- An earlier store vouched for no value once a request in between had changed any.
- A later store with damaged values lent nothing if its shard had ever been split.

**Fix.** Such a request names no object. An earlier store applies its log's requests without an object in memory, and sends the values as they then are, unless evidence or a change of members lies in between.
The asker says which range it has kept, so a later store can tell from the map that no split lies in between.

**What that left.** An earlier store can't take records from a later one, which may have dropped a refusal that the entries in between still meet. Nor can it take a row that has changed since.
So if the later store has lost records that no other has, each store lacks something, and only applying the log to a mixture of them could tell the result.

**How it was closed.** An earlier store [remakes its heads from its own records](../heads-from-records.md), has each value twice, and may borrow records from a later one. It then applies its log.
Applying a log in memory for a peer is gone. `scenario.TestTheNewestRecordsAndTheHeadsBeforeThemAreDamaged` now asserts that, as do `TestTheEarliestStoreBorrowsRecordsFromLaterOnes` and `TestEarlierStoresStandInForOneWithoutValuesAcrossARotation`.
