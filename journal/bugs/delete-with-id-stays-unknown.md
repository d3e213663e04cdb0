# A repeated `delete --id` stayed unknown once another client had deleted the object

Status: fixed

**Found by:** Independent testing of the clients. The release 85b3449 gave a verdict.

**How it showed.** The request of a `delete --id` was lost, and another client then deleted the object. Each repeat of the line printed `unknown` with "nothing was sent: not found", and advised the same line again.

**Cause.** The command refuses a new deletion of an object that is not there, and looked for its own intent with `DeletionsInDoubt`. Since an earlier fix, the intent of a line with `--id` is marked as shown, and that call returns an error for such an intent. So the line took its ID for a new one, and neither sent nor closed it.
The call also leaves out a program's intents.

**Fix.** The command loads the intent by its ID, and sends it again. If damage has left only the ID, it resolves that.

**Test.** `e2e.TestALostDeletionGetsItsVerdictAfterAnotherHasDeletedTheObject`.

**Cost.** None.
