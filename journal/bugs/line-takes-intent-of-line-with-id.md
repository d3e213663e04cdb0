# A line took the intent of another that had its own ID

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A script's `commit --expect 1 --id X` lost its reply. Another script on that state directory ran the line without an ID, for the first time, and exited 0 with X's receipt. So did the first one's retry. In the same way, A, B, A was swallowed after X had been retried from another machine.

**Cause.** The intent looked like that of a line that ended untold. But a caller with an ID can learn its verdict anywhere.

**Fix.** Such an intent is marked as shown from the start, and keeps its mark when it is sent again. The first fix missed an intent that began without an ID, and was then retried with `--id`. That retry now marks it too. A line then resumes it only where a repeat and a new change have the same answer. Giving it another owner would have been simpler, but the second release's manual lets a line without an ID resume it, and that line would have committed twice.

**Test.** `e2e.TestALineNeverGuessesAboutTheIntentOfALineWithAnID` and `e2e.TestALineNeverGuessesAboutAnIntentThatWasRetriedByItsID`

**Cost.** The line without an ID prints `unknown` until the other has been told, or `reconcile` has run.
