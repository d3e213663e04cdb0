# A running write took a later `Open` for one that had failed, and replaced a newer version

Status: fixed

## Who found it

Independent testing.

## How it showed

`reconcile` said that no earlier request could commit, and a waiting write then did. Either a restored copy had reconciled after a failure in the original, or the write had begun during the `reconcile` and the directory was then restored.
The opposite showed too. After two `Open`s had overlapped and one had failed, a later write was closed, with no restore.

## Cause

A token was the directory's mark plus a step, and a write passed any token within 512 steps of its mark. So a copy repeated the original's token, and nothing showed whether an `Open` had ended.

## Fix

Tokens are random, and [a write needs proof of the end](../proof-that-an-open-has-ended.md). The fence that a command asks for is no such proof. An `Open` of release 0.5, which has no token, counts as the directory's own.
The gateway and the TypeScript client never read tokens, and pass no `Open` that the shard names, so they did not have the bug.

## Test

`intent.TestEveryShortOrderOfWritesAndOpens`, `intent.TestAFreeLockProvesTheEndOfAnOpenOnlyInItsOwnFile` and `intent.TestOnlyANewDirectoryPassesAnOpenWithNoToken`.

## Cost

After a restore that has erased an `Open`, a command is now closed once too.
