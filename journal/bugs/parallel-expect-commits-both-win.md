# Two commit lines with the same contents both won

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

Four jobs on one machine added 1 to a counter with `get` and `commit --expect`. They were told "committed" 40 times, and the counter was 28. There was no fault.

## Cause

An intent was read as "my earlier call ended untold". It recorded neither who had saved it, nor whether that call was still running. So a line took a running line's intent for a dead one's, and both printed its verdict. `InDoubt` did the same with other goroutines' and other processes' calls.

## Fix

A new kind of record, just before each intent, names its owner and its sender. The sender is a number whose lock the process holds until its calls have ended and their drops are durable. A call that ends untold says so in another record, since a busy process never lets go of its lock. `InDoubt` waits for a matching call that is under way, and reads the log again. A repeat then takes a lock for the object, so that two repeats can't print one verdict. Older releases pass over both records, so the format stays 1.

Two siblings were in the same loop. With several matching intents, a line dropped all that had committed and printed one, and it dropped a committed one when it printed another's `unknown`. It now drops only the committed intent that it prints.

| Rejected | Why |
|---|---|
| Pass over a running call's intent | A retry that overlaps its dying predecessor would commit twice. |
| A lock for each ID | A busy program has thousands, and the kernel keeps them in a list. |
| A lock named by the contents' hash | Other users can read locks' offsets, and so could test guesses at the contents. |

One case can't be told apart by any design without IDs: a line that follows another's `unknown` is taken for its repeat, whoever typed it.

## Test

`e2e.TestACommitLineNeverTakesTheVerdictOfOneThatIsRunning`, `e2e.TestOnlyOneOfSeveralRepeatsPrintsAnEarlierVerdict`, `e2e.TestARepeatNeverTakesTheVerdictThatAnotherIsAboutToPrint`, `e2e.TestEachUntoldCommitIsPrintedByOneRepeat` and `ledgerlock.TestACallThatIsUnderWayIsNotInDoubt`. `ledgerlock.TestAChangeIsMadeOnceWhereverItsFirstTryIsKilled` guards the other direction.

## Cost

Each intent has 37 more bytes, and its object's name once more. A client holds one more file while it has a write under way. A line waits for a running one with the same object and contents, and exits 4 if its time-out ends first.
