# An offline commit printed another change's ID

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

A commit lost its reply. During the same outage, other contents of the same size were committed to that object. That line printed `unknown` with the first one's ID, which then resolved as `committed`, though these contents were never sent.

## Cause

Contents can't be compared without the object's keys, so `InDoubt` named the newest intent of that size, and the command printed it as its own.

## Fix

The verdict has no ID, and its JSON no `id`. The exit code stays 4, and the error still matches `ErrUnknown`, since the line may be a repeat. Standard error names the earlier ID, and says that it may be another change's.

## Test

`ledgerlock.TestInDoubtNamesNoIDThatMayBeOfOtherContents`. `e2e.TestACommandWithoutAnIDSendsNothingWhileAnIntentIsUnsettled` requires that the command prints no ID as its own.

## Cost

A script that finds no `id` must run the line again, as the manual says.
