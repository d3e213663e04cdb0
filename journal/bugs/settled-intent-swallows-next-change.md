# After A, B, A, the second A was reported and never made

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

A program committed A and closed cleanly, while another process kept the state directory's lock. After B, a new commit of A was given the first one's receipt, and the head stayed B.

## Cause

A program's drop of an intent was a hint. The writer gave it up after 250 ms without the lock, or after any failed write, and never synced it. `Close` hid that. The intent then looked untold.

## Fix

A drop is never given up, and is synced. If the log can't take it, it goes to a small file of its own, which every reader applies and the next writer merges. If that fails too, it stays in the queue, the process keeps its sender's lock so that nobody resumes the intent, and `Close` returns an error.

Waiting longer for the lock was rejected: a busy or stopped process can keep it for ever, and `Close` has no context. The command's wait of 30 s is gone for the same reason.

A process that is killed between a verdict and its drop still leaves the intent. Dropping it first would turn a kill at that moment into a second commit. For the same reason, a line that is killed after it has printed its verdict, and before it exits, may or may not have dropped the intent. The sync makes the second half of that moment longer. No write to a disk can be one step with a process's exit, so only a stored ID covers both halves. Of 600 lines that were sent a kill at a random moment, 390 died and were repeated. None of the 369 that had printed nothing committed twice, and 16 of the 21 that had printed `committed` did.

## Test

`ledgerlock.TestAToldVerdictIsNeverInDoubtAgain` and `ledgerlock.TestCloseFailsIfItCannotRecordAToldVerdict`.

## Cost

One more sync after each burst of writes, and so two for a lone commit. It comes after the verdict, but before a command exits.
