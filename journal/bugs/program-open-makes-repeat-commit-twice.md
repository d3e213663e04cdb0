# A repeated line committed twice after a program had opened the object

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

A `commit` ended `unknown`. A program on the same state directory then called `Open`, and the repeated line made a second version. The same happened to a program that uses `InDoubt`, after `reconcile`.

## Cause

Whoever learned a verdict dropped the intent, though its sender had not been told.

## Fix

An intent that may have committed is dropped only by [its owner's kind](parallel-expect-commits-both-win.md). The exception is [a caller that names its ID](gateway-told-intent-swallows-next-change.md). Any other marks it as listed, so that `Open` and `reconcile` report it once, as before. A closed one is dropped by anyone, since a repeat may safely take a new ID.

## Test

Since 0.4 an intent has no owner, and a command without an ID is a new change, so that fix and its test are gone.
`e2e.TestARepeatWithAnIDFileCommitsOnceThoughAProgramHasSettledItsIntent` has the same scene for a command that is meant to be repeated.

## Cost

`reconcile` no longer removes a program's committed intent. It stays until that program opens the object, or resolves or repeats the ID.
