# A line whose drop could not be synced asked to be repeated, and then committed twice

Status: fixed

**Found by:** Independent testing of the fixes to the state directory. No release has it: it came with the fix of [full-state-disk-swallows-later-change](full-state-disk-swallows-later-change.md).

**How it showed.** The state disk's syncs failed while its writes still reached the page cache. The line printed `committed` and exited 4, and its repeat made a second version.

**Cause.** The command took "not known to be durable" for "the intent is still there".

**Fix.** After such a failure it reads the directory afresh, as the next line will, and exits 4 only if the intent is there. A drop that was never synced can still be undone by a power cut, and nothing that the line can write prevents that.

**Test.** `e2e.TestAnExitCodeAgreesWithWhatTheNextLineWillRead`.

**Cost.** One more read of the log, only after a failed drop.
