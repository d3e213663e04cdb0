# A restored state directory revives an intent that has been told

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A state directory was copied while A was in doubt. A was then told, and B committed. With the copy put back, A again exited 0 with the first receipt, and the head stayed B. Only a note on standard error said that the head had moved.

**Cause.** The intent looks untold.

**Why no fix was possible while a command resumed an intent by its contents.** Take a second run in which A is never told, another machine commits B, and the caller repeats A. The state directory and the cluster are the same in both runs, since the telling is recorded only in the directory.
The manual promised that repeat its receipt, and a new ID would commit it twice.
A copy of the files, though not a snapshot of the disk, could be told by its inode. But that also changes at a restart on some file systems, where a program's true repeat would then be refused.

A log that is truncated between an intent and its drop is such a restore, and one that is cut earlier is a lost directory. A power cut can leave the same bytes, so neither gets a warning.
Marking every intent after a torn end was tried. It misses a cut between two records, and refuses the true repeat after a power cut, so it was undone. A cut within the drop itself does mark the intent.

**Fix.** A command without an ID never takes an earlier verdict ([a-change-is-its-id](../a-change-is-its-id.md)). A revived intent now costs a refusal, until it is resolved.

**Test.** `e2e.TestAStateDirectoryThatGoesBackGivesNoChangeAnEarlierReceipt`, `e2e.TestRandomRepeatsNeverTakeOneChangeForAnother`
