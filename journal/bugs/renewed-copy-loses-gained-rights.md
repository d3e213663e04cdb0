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
Independent testing then showed that `list ""` and `audit ""` left the prefix out, and that the agent, `fleet status` and `rollout` were still denied.
The admin's `renew` now gives the rights that the issuer would, so its copy lacks none unless another admin has allowed the renewal. For any other old copy, a listing waits for a renewal that its node asks for, and those commands try one before they give up.
If that renewal fails, a listing covers what the profile may read, as it always does.

## Test

`e2e.TestAClientGetsBackTheRightsThatTheAdminsCopyOfItsProfileLacks`, `TestAnAdminsRenewalGivesTheRightsThatTheIssuerWould` and `TestEveryCommandGetsBackTheRightsThatAnOldCopyOfItsProfileLacks`.

## Cost

A denied call takes one more connection, and during an outage waits for that to fail. An enrolled client that lists more than it may read takes one more round trip.
