# A restored state directory revives an intent that has been told

Status: open

**Found by:** independent testing of the clients.

**How it showed.** A state directory was copied while A was in doubt. A was then told, and B committed. With the copy put back, A again exited 0 with the first receipt, and the head stayed B. Only a note on standard error said that the head had moved.

**Cause.** The intent looks untold.

**Why no fix is possible.** Take a second run in which A is never told, another machine commits B, and the caller repeats A. The state directory and the cluster are the same in both runs, since the telling is recorded only in the directory.
The manual promises that repeat its receipt, and a new ID would commit it twice.
A copy of the files, though not a snapshot of the disk, could be told by its inode. But that also changes at a restart on some file systems, where a program's true repeat would then be refused.

A log that is truncated between an intent and its drop is such a restore, and one that is cut earlier is a lost directory. A power cut can leave the same bytes, so neither gets a warning.
Marking every intent after a torn end was tried. It misses a cut between two records, and refuses the true repeat after a power cut, so it was undone. A cut within the drop itself does mark the intent.

**Test.** `e2e.TestARestoredStateDirectoryTakesNoLaterChangeForARepeat` and `e2e.TestATruncatedStateLogTakesNoLaterChangeForARepeat`

Known issue: If a state directory is put back, or its log truncated, to a moment when a commit was in doubt, a later `commit` of the same contents without `--id` is taken for its repeat, and gets its receipt. Run `reconcile` after a restore, or use `--id`.
