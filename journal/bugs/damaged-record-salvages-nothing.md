# A damaged record or key in a shard's last store made a salvage take nothing

Status: fixed

**Found by:** Independent testing of the fixes to salvages, as a suspicion, and then a scenario.

**How it showed.** One disk was left, with a bit flipped in one receipt or one key. The salvage took none of the shard's 30 objects.

**Cause.** A salvage took a store only whole, and undid a bit only in a head.

**Fix.** A flipped bit is undone if something other than the checksum shows that it was wrong.

- In a receipt, the bit must change its hash or its object, and the head or the next receipt must have the mended hash (`store/unflip_records.go`). Only backups do this.
- In a value, the bit must lie in a wrapped key that then unwraps. A replica that rebuilds its store does this too.

After any other damage to a record, the part ends with the last whole entry before it, and names the gap (`rescue/prefix.go`). All heads are remade, so only a new epoch can go on from it.
There is no such part if a retention has [dropped the contents of one of its heads](prefix-displaces-readable-copy.md). The values are those of the store's later entry, so no entry of a log follows such a part.
[Some damage still leaves nothing](last-store-damaged-salvages-nothing.md).

**Wrong guesses.** We first confirmed a bit only in a value's newest row, but overwritten rows in older tables have the same secret, and are read too.
We also missed that a copy needs the receipts to get past damaged contents.

**Test.** `scenario.TestASalvageUndoesAFlippedBitThatAChainOrAWrappedKeyConfirms`, `scenario.TestASalvageEndsBeforeARecordThatNoStoreCanRead`, the others in their file, and `store.TestAChainConfirmsOnlyABitThatHadFlipped`.

**Cost.** A salvage that can't copy the furthest store reads the records once more before it settles for less. No format changes.

**Since then.** A salvage no longer ends before a record. It [goes past it](../salvaging-past-holes.md), and the tests in `salvage_holes_test.go` have replaced those of the early end.
