# A salvage that ended before a damaged record displaced a readable copy

Status: fixed

**Found by:** Independent testing of [the fix for damaged records](damaged-record-salvages-nothing.md). No release had this bug.

**How it showed.** Under a contents retention, 40 objects had four versions each, and a receipt of a third version was damaged. An older store, or a backup, had every first version. After a restore no version of any object could be read.

**Cause.** The part that ended before the record had the heads of that time. The retention had dropped their contents, so they got placeholders. A salvage and `backup combine` prefer the part that reaches further.

**Fix.** Such heads get no placeholders (`store/prefix.go`). The part then fails its check, and the salvage goes on to older copies.

**Test.** `scenario.TestASalvageDoesNotEndAtAHeadWhoseContentsWereDropped`. It replaces the test that asked for the placeholders.

**Cost.** One such head is enough to refuse the part. If there is no other copy, the salvage [takes nothing of that shard](last-store-damaged-salvages-nothing.md), as before the earlier fix.

**Since then.** A salvage no longer ends before a record. It [goes past it](../salvaging-past-holes.md), and the tests in `salvage_holes_test.go` have replaced those of the early end.
