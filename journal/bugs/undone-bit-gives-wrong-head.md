# Damage that passed for a flipped bit gave an object a wrong head

Status: fixed

**Found by:** A review of [the fix that undoes a flipped bit](heads-damaged-in-overlapping-tables.md). No release had it.

**How it showed.** Four bytes of a head were changed so that the block's checksum pointed to the next bit. The replica rebuilt its store with a wrong hash, and the next receipt did not follow the last one.
Random damage to a block of 4 KiB does that about once in 100,000 times.

**Cause.** A checksum that has been used to find a bit can't also vouch for the result. During a salvage, the mended block could also reach the cache and the compactions of a store in use.
A bit in a manifest was undone with the same trust, and a wrong range of keys then hid a table's rows.

**Fix.** Bits are undone in a second view of the store. The rows count only if a peer gets the very same ones from its own disk, and its damage is not the same (`store/unflip.go`).
They also count if the bit lies in a head, and that head's receipt shows that it was indeed wrong. The checksum then vouches for the rest of the block as it always does.
A manifest in which a bit was undone counts only if each table that it lists is there, with that size and within those keys (`store/mended.go`). That matters only where its copy lacks the record.

**Wrong guess.** We first told the same damage by the checksum's error alone. That is also the same for two different heads at the same place in their blocks, so those replicas refused to confirm each other.

**Test.** `scenario.TestWiderDamageThatPassesForAFlippedBitGivesNoWrongHead`, `store.TestAGuessThatAPeerContradictsIsNotTaken`, `store.TestAReceiptConfirmsOnlyABitThatHadFlipped` and `store.TestWiderDamageToAManifestThatPassesForAFlippedBitHidesNoRow`.

**Cost.** A flipped bit that no receipt, wrapped key or peer confirms is not undone, such as one in a name in a shard's last store. The shard refuses service, and a salvage remakes the heads from their records. [Values can't be remade](last-store-damaged-salvages-nothing.md).
A request for a patch has one more field.
