# A node that had missed a revocation served the revoked archiver, admin or operator

Status: fixed

## Who found it

A review of the journal.

## How it showed

A node was cut off during `revoke`. It went on sealing segments and giving its map to the archiver, and its status to an admin or an operator.

## Cause

These calls pass no shard's fence, and must work without the control group.

## Fix

`revoke` returns only once every group has the revocation, so any group can vouch. A seal or a page with news first passes the fence of one that answers. A status needs answers from a majority of any group, which needs no leader.

Asking for every page woke an idle cluster, so a page without news asks nobody. [That is open](cut-off-node-answers-revoked-archiver.md).

## Test

`scenario.TestANodeThatReachesNoInformedPeerServesNoRevokedStaff`

## Cost

A seal takes one more round trip. While no group has a majority, only the first admin gets a status.
