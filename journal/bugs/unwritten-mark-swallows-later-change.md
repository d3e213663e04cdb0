# A mark that could not be written let an intent swallow a later change

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A's reply was lost, and its caller was then told `committed`, with exit 0, while the state disk could not be written: by `lookup`, by `reconcile` beside the running line, by the exit code of a line that could not print, or by `resolve` of a program's intent. After a commit of B, A again was reported as committed, with the first receipt, and the head stayed B.

**Cause.** The writer treated every record about an intent that stays as a hint, the mark as shown too, and threw it away when a write failed. `lookup` did not note what it had told. The check that picks the exit code saw only a command's intents, and none that was under way.

**Fix.** The mark is owed as a drop is, so `Close` fails without it. A command then exits 4 if any intent whose receipt it told is still there unmarked, whoever owns it.

**Test.** `e2e.TestACommandThatCannotMarkAnIntentAsShownAsksToBeRepeated`

**Cost.** `lookup` on a read-only state directory exits 4 for an ID that still has an unmarked intent there.
