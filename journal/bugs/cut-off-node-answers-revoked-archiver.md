# A node that is cut off answered a revoked archiver's poll that had no news

Status: fixed

## Who found it

A review of the journal.

## How it showed

A node was cut off during `revoke`. It still told the archiver the version of its map and the number of the last loss. It gave no map, change or seal.

## Cause

A page without news passed no group's fence.

## Fix

Such a page needs the map versions of a majority of some group, as a status does, and none may be newer than the node's own. That wakes no group. [The earlier fix](isolated-node-serves-revoked-staff.md) first asked a group for every page, which kept an idle cluster awake.

## Test

`scenario.TestANodeThatIsCutOffAnswersNoPollOfARevokedArchiver`

## Cost

Each poll takes a round trip to the control group's nodes.
