# verify accepted a receipt whose fields had been moved out of it

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

With `deleted` and `version` taken out of `receipt`, and added at the top as `"receipt.deleted"` and `"receipt.version"`, a verdict still verified.

## Cause

Fields were compared by their paths, which joined names with dots, and a name may have a dot.

## Fix

A name with a dot or a quote is quoted in its path. Exported histories use the same comparison. A reused verdict whose `rejected` has been emptied is now refused too.

## Test

`ledgerlock.TestVerifyNoticesAFieldThatHasLeftItsObject`.

## Cost

None.
