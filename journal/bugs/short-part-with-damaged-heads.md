# A salvage passes over an older version of an object whose head is damaged

Status: open

**Found by:** Independent testing of the fix for [a part that displaced readable copies](prefix-displaces-readable-copy.md).

**How it showed.** Under a contents retention, the last current store had damage in one record and in the contents of three heads. An old disk had the versions before those. After a salvage and a restore, the three objects had no readable version. The salvage printed `DAMAGED`.

**Cause.** The part that reaches further wins, and the contents that its retention has dropped are not sought elsewhere. A store with no damaged record behaves alike.
Before [a part could end at a damaged record](damaged-record-salvages-nothing.md), the old disk won this scene. That read all 40 objects at an old version, but lost 37 newer versions and 105 later objects.

**Attempts.** None was built. Preferring the old disk is the earlier behaviour, which loses more. Keeping both needs a store with contents behind its retention's sweep, which the new cluster would drop again.

**Test.** `scenario.TestASalvageKeepsAReadableVersionOfAnObjectWithADamagedHead` is expected to fail.

Known issue: Under a contents retention, if the contents of an object's head are damaged in every store that has them, a salvage keeps no readable version of that object, even if an older disk has an earlier one. It prints `DAMAGED`. To read that version, salvage the older disk by itself, and restore it with `--rehearsal`.
