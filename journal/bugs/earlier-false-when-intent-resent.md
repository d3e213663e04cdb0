# Earlier was false for the verdict of a resent intent

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

A `Commit` on version 1 lost its reply. Repeated with its ID on version 3, it returned version 2 with `Earlier` false.

## Cause

The verdict was compared with the request that the call had sent, and that was the earlier call's saved one.

## Fix

`Earlier` is set whenever the call sealed nothing itself. A `Submit` compares the verdict with the request that it was given, so it is not earlier for the same bytes.

## Test

`ledgerlock.TestTheVerdictOfAResentIntentIsEarlier`.

## Cost

A `Submit` hashes its request once more. That was not measured.
