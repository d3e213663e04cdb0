# A salvage passes over an older version of an object whose head is damaged

Status: fixed

**Found by:** Independent testing of the fix for [a part that displaced readable copies](prefix-displaces-readable-copy.md).

**How it showed.** Under a contents retention, the last current store had damage in one record and in the contents of three heads. An old disk had the versions before those. After a salvage and a restore, the three objects had no readable version. The salvage printed `DAMAGED`.

**Cause.** The part that reaches further wins, and the contents that its retention has dropped are not sought elsewhere. A store with no damaged record behaves alike.
Before [a part could end at a damaged record](damaged-record-salvages-nothing.md), the old disk won this scene. That read all 40 objects at an old version, but lost 37 newer versions and 105 later objects.

**Attempts.** None was built. Preferring the old disk is the earlier behaviour, which loses more. Keeping both needs a store with contents behind its retention's sweep, which the new cluster would drop again.

**How it was closed.** It is now a limit of the fault model, and not a defect of the salvage. No copy of the head's contents is left, and the retention has dropped the version before it.
Serving that older version would move the object's history back. So the head is reported as damaged, and `backup extract` takes the older version from a backup or from a salvage of the older disk, to be committed again.

**Test.** `scenario.TestAnObjectWithADamagedHeadIsReportedAndComesBackFromAnOlderDisk`.
