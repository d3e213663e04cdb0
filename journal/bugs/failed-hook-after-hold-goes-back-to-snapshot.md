# A failed hook after a release went back to a snapshot's version

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

The file had version 3, and the state directory was restored during a hold. The head then failed its hook, and the agent went back to version 1. With no state at all, it went back to the technician's edit.

## Cause

[An earlier fix](restored-state-puts-old-version-over-held-file.md) read the hold's copy only if the head failed its check.

## Fix

The choice of a trial's good version looks for the held version too.

## Test

`agent.TestAFailedHookGoesBackToWhatWasHeldWhateverBecameOfTheState`

## Cost

Up to 16 reads in that case.
