# A damaged value in a shard's last store makes a salvage take nothing

Status: fixed

**Found by:** Independent testing of the fixes to salvages, as a suspicion, and then a scenario.

**How it showed.** One disk was left, with two bits flipped among the values. The salvage took none of the shard's 30 objects.

**Cause.** The values hold the shard's keys and state, and no other row has those.

**What was fixed first.** [Damaged records, and a flipped bit in a key](damaged-record-salvages-nothing.md).

**What was tried.** Undoing any flipped bit by the block's checksum saved such a store. But [wider damage can pass for one bit](undone-bit-gives-wrong-head.md), so that was taken out.
In a last store only the wrapped keys can confirm a bit. Nothing confirms the floor, the epoch's cuts, a row's name or Pebble's own bytes.

Ending before a damaged record was refused in four cases:

- A history retention has passed that record. An object's receipt of that time may be gone, and the part would deny that it had one.
- A retention has dropped the contents of a version that was a head at that record. Such a part [displaced copies that could read the object](prefix-displaces-readable-copy.md).
- No record of the shard's own log and epoch comes before it. The new epoch would note the wrong place as the end of the old one.
- The shard is being split.

**Fix.** Every value is written twice, in different files, and a salvage goes past records that no store can read, in all four cases. See [the design](../salvaging-past-holes.md).
Taking the keys from another shard was the other way. It would have needed a state that is made afresh from the map, and the floor and the epochs' cuts are in no map.

**Test.** `scenario.TestASalvageTakesTheSecondRowsOfDamagedValues`, `scenario.TestASalvageGoesPastRecordsThatNoStoreCanRead`, the others in that file, and `e2e.TestASalvageOfALastStoreGoesPastItsFirstBlockOfRecordsAndADamagedValue`.
