# The library's Resolve gave a signed "closed" for a misspelt object

Status: fixed

## Found by

The journal admitted it.

## How it showed

`Resolve` with a slip in the object's name closed the ID on that other object, and returned the closure, while the change had committed under the right name.

## Cause

Only the command had a guard.

## Fix

The guard has moved into the library, so the gateway has it too. If the object has no version and no intent, and the state directory knows the ID elsewhere, `Resolve` closes nothing, and returns `ErrNotFound`. A rollout's abort is exempt, since it closes one ID on many objects on purpose. An object that has versions still gets its own verdict, for the same reason. With a store of the caller's, only the heads' receipts can be searched.

The first form of the guard also withheld a verdict that the ID already had on such an object. Two recorded rounds met the refusal, since their clients use one ID on several objects. `Resolve` now looks the ID up first, and so does the TypeScript client's `resolve`. An ID with no verdict, on an object with no version, is still refused: nothing tells that from a slip.

## Test

`ledgerlock.TestResolveClosesNothingOnAMisspeltObject`, `e2e.TestResolveRefusesAMisspeltObject`, and the test of a misspelt object in `clients/typescript/test/links.test.ts`.

## Cost

A `Resolve` on an object with neither a proven head nor that intent searches the state in memory. That was not measured.
