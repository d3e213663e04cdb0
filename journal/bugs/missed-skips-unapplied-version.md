# Missed does not show a version that the program failed to apply

Status: open

## Found by

The journal admitted it.

## How it showed

A program gets a receipt, fails to apply it, and closes its client. The next session's `Missed` does not yield that version.

Known issue: `Missed` counts a version as reported once its loop has ended, or once the program has committed again or closed the client, even if the program failed to apply it. A program that must act on every version stores the last head that it applied, and uses `MissedSince`.

## Cause

The library knows what it has handed over, and not what the program has done with it.

## Fix

None is possible within this call. A program that applies a receipt and closes, and one that fails to apply it and closes, make exactly the same calls. The same holds for a loop that goes on past a failure. So `Missed` must yield the same to both. To skip nothing for the second, it would have to yield every version at every start.

Not counting the last receipt at `Close` was tried. The test below then passed, but that is one of the three cases. And every sound program was told, at its next start, that it had missed its own last commit, so `ledgerlock.TestMissedShowsAReceiptThatAKilledProgramMayNotHaveApplied` failed. A program that applies what `Missed` yields would apply that change twice after each clean end, so it was undone. A refusal is no better, since the doubt is there at every start. The missing knowledge can only come from the program, and `MissedSince` is the call that takes it.

Each place that moves the cursor was checked against the manual. None counts a version that was not handed to the program, and a loop that ends early, a kill and the command's use of the directory all count nothing.

## Test

`e2e.TestMissedShowsAReceiptThatAProgramFailedToApplyBeforeItClosed` is expected to fail.

## Cost

None.
