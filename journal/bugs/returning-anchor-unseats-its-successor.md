# An anchor that was replaced under the same DNS name kept unseating its successor

Status: fixed

## Who found it

Independent testing of sites.

## How it showed

The old host returned. No node could dial it, yet it took the place again and again, and the loss of another site then stopped the cluster.

## Cause

Only a higher count of moves marks an anchor as replaced, and the count rose only with a new address.

## Fix

From feature level 3, every replacement counts as a move. The new folder is written only once the map has it, since a refused command's folder would have ousted the live anchor.

## Test

`deploy.TestEveryReplacementCountsAsOneMove` and `TestAReplacementThatAnotherOvertakesLeavesNoFolder`.

## Cost

None.
