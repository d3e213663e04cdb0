# A damaged record or value in a shard's last store makes a salvage take nothing

Status: open

**Found by:** Independent testing of the fixes to salvages, as a lead, and then a scenario.

**How it showed.** One disk was left, with two bits flipped in one receipt, or among the values. The salvage took none of the shard's 30 objects.

**Cause.** A salvage takes a store as of one entry, with every chain of receipts whole. Only heads can be remade from other rows. The values hold the shard's keys and state, and nothing else has those.

**What was tried.** Undoing a flipped bit by the block's checksum saved such a store, if its values had only that damage. But [wider damage can pass for one bit](undone-bit-gives-wrong-head.md), and with no second store nothing confirms a value, so that was taken out.

**What is left to try.** A salvage could end before the damaged record, and remake all heads from the records before it. The values would then be of a later entry, and a retention may have dropped those heads' contents. That was not built.

**Test.** `scenario.TestASalvageTakesTheRestOfALastStoreWithADamagedRecordOrValue` is expected to fail.

Known issue: If the same block of records, or of the shard's keys and state, is damaged in every store that is left, a salvage takes nothing of that shard. One flipped bit in the last store is enough. Nothing is deleted, but only a backup brings the shard back, so take backups, and replace a lost disk without delay.
