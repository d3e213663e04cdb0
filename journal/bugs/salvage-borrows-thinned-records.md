# A salvage could commit an ID that was closed

Status: fixed

**Found by:** An independent reading of the code, which compared a salvage's borrowing with a rebuild's.

**How it showed.** In a scenario, the latest store had lost its values, and the two earlier ones the record of a refusal. Their logs had a late copy of the refused attempt, and then the ID's closure. After a salvage and a restore, that ID had committed.

**Cause.** The salvage borrowed the row from the latest store, which had dropped the superseded refusal. The log was then decided without it. A later store's history retention could take a fence from remade heads in the same way.

**Fix.** A salvage takes such rows only as a last resort, and records their range as a hole. Its log then ends before the first request that may depend on them, and it says so.

**Test.** `scenario.TestASalvageBorrowsNoRecordsThatALaterStoreHasThinned`.

**What is left.** The previous release leaves no sign of when it dropped a refusal, so a salvage can't tell for rows that it has thinned.
