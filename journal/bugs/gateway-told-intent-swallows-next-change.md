# A change was reported and never made, after the gateway had told a line's verdict

Status: fixed

## Found by

Independent testing of the fixes to intents. No release had it.

## How it showed

`commit o A --id X` was killed after it had committed. Its caller learned the verdict from a gateway on the same state directory. After `commit o B`, a new `commit o A` exited 0 with the first one's receipt, and the object kept B.

## Cause

[An earlier fix](program-open-makes-repeat-commit-twice.md) kept a committed intent until its own kind of caller had been told. That is right for `Open` and `reconcile`, which come upon intents by listing them. It also covered `Resolve` and a write with that ID, whose caller has the ID from the sender. The same happened between a program and a line, in both directions.

## Fix

A resolve or a write that names the ID drops the intent, whoever owns it, as in the releases. `Open` and `reconcile` still keep it.

The directory can't tell the sender from a bystander who has read the ID in a log. If a bystander resolves it, a repeat without the ID is a new change. That is the lesser harm: the contents are committed once more, and no change is lost.

Giving a line with `--id` no owner was rejected. It leaves the line that prints its own ID with `unknown`, and a repeat without `--id` would no longer resume it.

## Test

`ledgerlock.TestAVerdictToldToACallerThatNamesItsIDIsNeverInDoubtAgain`. It replaces the cases "resolve" and "resend" of `TestAnIntentStaysForTheKindOfCallerThatSentIt`, which required the wrong behaviour.

## Cost

Not measured. It adds no I/O.
