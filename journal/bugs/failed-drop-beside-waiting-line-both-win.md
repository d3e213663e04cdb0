# Two lines with one --expect both succeeded if the first could not drop its intent

Status: fixed

**Found by:** independent testing of the clients. It came with the fix of [an exit code that made a repeat commit twice](exit-4-after-visible-drop-commits-twice.md).

**How it showed.** One line committed while a second waited for it. The first one's writes then failed. Both exited 0, and one version was made.

**Cause.** The first line let go of its lock, and only then read the log to pick its exit code. The second had taken the intent up by then, which looked like a drop that had worked.

**Fix.** A command that owes a drop keeps its locks until its process ends.

**Test.** `intent.TestACommandThatCannotDropAnIntentKeepsItFromOthersUntilItEnds`

**Cost.** None.
