# A verdict that `lookup` or an exit code had told answered a later change

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

A line committed A, and ended as `unknown`. `lookup` said that it had committed. After B, a new commit of A exited 0 with the first receipt, and the object kept B. A line whose output went to a full disk exited 0, with the same result.

## Cause

Both left the intent, as if nobody had been told.

## Fix

Both now mark the intent as shown. While its version is the head, it is resumed, which is right for a repeat and for a new change. After that, `InDoubt` and the line answer `unknown` until the ID is resolved (`doubt.go`).

Dropping the intent was rejected: if someone else had looked the ID up, the sender's repeat would commit twice.

## Test

`ledgerlock.TestAVerdictThatWasLookedUpIsResumedOnlyWhileItIsTheHead` and `e2e.TestALineNeverGuessesAboutAVerdictThatMayHaveBeenTold`

## Cost

That second A needs a `resolve` or a `reconcile` first. A `Lookup` that finds a receipt reads the state directory. A store of the caller's gets no mark.
