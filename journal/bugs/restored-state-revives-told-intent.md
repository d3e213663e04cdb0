# A restored state directory revives an intent that has been told

Status: open

**Found by:** independent testing of the clients.

**How it showed.** A state directory was copied while A was in doubt. A was then told, and B committed. With the copy put back, A again exited 0 with the first receipt, and the head stayed B. Only a note on standard error said that the head had moved.

**Cause.** The intent looks untold.

**Why no fix is possible.** Take a second run in which A is never told, another machine commits B, and the caller repeats A. The state directory and the cluster are the same in both runs, since the telling is recorded only in the directory.
The manual promises that repeat its receipt, and a new ID would commit it twice.

**Test.** `e2e.TestARestoredStateDirectoryTakesNoLaterChangeForARepeat`

Known issue: If a state directory is put back to a moment when a commit was in doubt, a later `commit` of the same contents without `--id` is taken for its repeat, and gets its receipt. Run `reconcile` after a restore, or use `--id`.
