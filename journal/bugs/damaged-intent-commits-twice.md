# A flipped bit in an intent made a repeated line commit twice

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A line lost its reply, and a bit flipped in its intent. The repeat exited 0 under a new ID, and the object had two versions.

**Cause.** The reader dropped the record, though the intact label before it still named the object and the ID.

**The first fixes.** Such an ID stays as an intent without a request. `InDoubt` and a line resolve it. If it is closed they go on, so a write that a power cut has mangled costs nothing. If it has committed, they answer `unknown` until it is retried, resolved or reconciled.

The first fix passed over damage that reached the end of the log, such as a zeroed last sector. Independent testing of that fix found it, and only an end that is cut short is passed over now.

They left the same fault if the label was damaged too, or if the damage looked like a torn end. Nothing can name an ID that the disk has lost.

**Fix.** The promise no longer rests on the state directory ([a-change-is-its-id](../a-change-is-its-id.md)). A command is a repeat only if it has the ID, which `--id-file` keeps with the job, and it then commits at most once whatever the damage.
A command without an ID is a new change by its contract. It still refuses while either of an intent's two records is intact, and now also if the second is torn.

**Test.** `e2e.TestRandomRepeatsNeverTakeOneChangeForAnother`, `e2e.TestADamagedIntentStillHoldsUpACommandWithoutAnID`, `intent.TestDamageLosesOnlyTheRecordsThatItTouches`

**Cost.** A script that repeats a command needs `--id-file` or `--id`. After a write that a crash has torn, a command without an ID refuses for an ID that was never sent, until that is resolved.
