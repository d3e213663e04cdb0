# A client stayed without the rights that the admin's copy of its profile lacked

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A client had gained a prefix by renewing. The admin renewed its own copy of the profile, and installed that. Commits under the prefix were denied, and the agent exited.

## Cause

`renew` works offline, and did not know of the gain. A node asks such a client to renew, but a write was denied before it connected, and a read before the renewal had ended.

## Fix

An enrolled client whose certificate does not cover an object first tries to renew. After a refusal it does not ask again for that certificate.
The first attempt did so for a plan's root too, which no prefix covers, and so delayed a client's rollout while a node was dead. `e2e.TestAClientsRolloutSeeksNoRightsToItsPlansRoot` shows that.

## Test

`e2e.TestAClientGetsBackTheRightsThatTheAdminsCopyOfItsProfileLacks`.

## Cost

A denied call takes one more connection, and during an outage waits for that to fail.
