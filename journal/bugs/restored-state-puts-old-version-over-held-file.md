# A release wrote an old version after the state directory had been restored

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

The file had version 3, and the head failed its check. The state directory was restored during a hold, and the release wrote version 1. With no state at all, it left the edit.

## Cause

The agent knows a record from a snapshot by the file's contents, which the technician had changed.

## Fix

It compares the hold's copy with the 16 versions before the head, and takes up the one that matches.

## Test

`agent.TestAReleasePutsBackWhatWasHeldWhateverBecameOfTheState`

## Cost

Up to 16 reads in that case.
