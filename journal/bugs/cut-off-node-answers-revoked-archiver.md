# A node that is cut off answers a revoked archiver's poll that has no news

Status: open

## Who found it

A review of the journal.

## How it showed

A node was cut off during `revoke`. It still told the archiver the version of its map and the number of the last loss. It gave no map, change or seal.

## Cause

A page without news passes no group's fence.

## What was tried

[The earlier fix](isolated-node-serves-revoked-staff.md) first asked a group for every page, which kept an idle cluster awake. Asking the other nodes for their maps' versions, as a status does, was not tried.

## Test

`scenario.TestANodeThatIsCutOffAnswersNoPollOfARevokedArchiver` is expected to fail.

## Cost

None.
