# Missed does not show a version that the program failed to apply

Status: fixed

## Found by

The journal admitted it.

## How it showed

A program gets a receipt, fails to apply it, and closes its client. The next session's `Missed` does not yield that version.

## Cause

The library knows what it has handed over, and not what the program has done with it.

## Fix

`Session.Missed` is removed, with the cursor that it kept for programs. `MissedSince` takes the applied head from the program.

No fix was possible within the old call. A program that applies a receipt and closes, and one that fails to apply it and closes, make exactly the same calls. The same holds for a loop that goes on past a failure. So `Missed` must yield the same to both. To skip nothing for the second, it would have to yield every version at every start.

Not counting the last receipt at `Close` was tried. The test below then passed, but that is one of the three cases. And every sound program was told, at its next start, that it had missed its own last commit, so `ledgerlock.TestMissedShowsAReceiptThatAKilledProgramMayNotHaveApplied` failed. A program that applies what `Missed` yields would apply that change twice after each clean end, so it was undone. A refusal is no better, since the doubt is there at every start. The missing knowledge can only come from the program, and `MissedSince` is the call that takes it.

## Test

`ledgerlock.TestMissedSinceShowsAReceiptThatAProgramFailedToApplyBeforeItClosed`

## Cost

A program that calls `Missed` no longer compiles.
