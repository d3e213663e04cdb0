# A damaged value in a shard's last store makes a salvage take nothing

Status: open

**Found by:** Independent testing of the fixes to salvages, as a lead, and then a scenario.

**How it showed.** One disk was left, with two bits flipped among the values. The salvage took none of the shard's 30 objects.

**Cause.** The values hold the shard's keys and state, and no other row has those.

**What is fixed.** [Damaged records, and a flipped bit in a key](damaged-record-salvages-nothing.md).

**What was tried.** Undoing any flipped bit by the block's checksum saved such a store. But [wider damage can pass for one bit](undone-bit-gives-wrong-head.md), so that was taken out.
In a last store only the wrapped keys can confirm a bit. Nothing confirms the floor, the epoch's cuts, a row's name or Pebble's own bytes.

Ending before a damaged record is refused in four cases:

- A history retention has passed that record. An object's receipt of that time may be gone, and the part would deny that it had one.
- A retention has dropped the contents of a version that was a head at that record. Such a part [displaced copies that could read the object](prefix-displaces-readable-copy.md).
- No record of the shard's own log and epoch comes before it. The new epoch would note the wrong place as the end of the old one.
- The shard is being split.

**What is left to try.** The keys could come from another shard or the control group, with a state that is made afresh from the map. A part with dropped heads could be marked as a last resort, for a salvage and for `backup combine`. Neither was built.

**Test.** The case `value` of `scenario.TestASalvageTakesTheRestOfALastStoreWithADamagedRecordOrValue` is expected to fail, and so is `scenario.TestASalvageTakesTheRestOfALastStoreWithADamagedRecordAndDroppedContents`.

Known issue: If the block with a shard's keys and state is damaged in every store that is left, a salvage takes nothing of that shard, unless the damage is one flipped bit within a key. If a block of records is, the salvage ends before it, unless a hash confirms one flipped bit; it takes nothing if that block is the shard's first or is older than the history retention, if a retention has dropped the contents of a version that was a head at that point, or if the shard is being split. Nothing is deleted, but only a backup brings the rest back, so take backups, and replace a lost disk without delay.
