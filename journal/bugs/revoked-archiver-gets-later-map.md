# A node that lacked a revocation gave the revoked archiver a later map

Status: fixed

## Who found it

A review saw such a node give out its old map. The test for that showed that it also gave out the newest. No release had it.

## How it showed

A node had been down during `revoke`, or had lost its copy of the access log. Until it caught up, the revoked archiver could get the present map from it. It got no records.

## Cause

`ReadControl` passes no shard, so no fence caught the old revocations. The node checked the caller first, and then fetched the control group's map to answer with.

## Fix

A node gives out a map only once it has that map's revocations, and has checked the caller against them.

Asking the control group at each call, as for a named admin, would stop the archive while that group is down. A node that reaches no informed peer [now asks any group](isolated-node-serves-revoked-staff.md).

## Test

`scenario.TestANodeThatLacksARevocationGivesTheRevokedArchiverNoLaterMap`

## Cost

A node that is still fetching its access log sends archivers to another.
