# After two losses in a row, a rollout overwrote a hotfix

Status: fixed

## Who found it

A reading of the code suggested it, and the test below showed it.

## How it showed

A loss dated a rollout's ID ahead. The rollout began, and a hotfix committed with an ID from a right clock. A second loss took the shard with the rollout's mark. Once the clock had passed the ID, a regional run replaced the hotfix.

## Cause

Only the mark said that a run was older than its ID. An admin's run likewise took a missing record for proof that no run had begun, though a loss may take records.

## Fix

A node's answer to a ping now has the floor of the latest loss. For an ID that is not above that floor, a presumed head must be twelve minutes older than the ID. For one below it, no run takes itself for the first (`internal/client/fleet/presumed.go`).

## Test

`scenario.TestTwoLossesInARowKeepAHotfix`

## Cost

One ping in each run that has something to commit. A run of an ID from before a loss refuses more. Nodes of the second release don't send that floor, so on them only an ID that is still ahead of the clock is covered.
