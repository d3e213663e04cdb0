# A restore can lack a revocation or a loss of which no record is left

Status: fixed

## Who found it

A review of the journal.

## How it showed

An enrolled admin revoked a client after the last backup. The nodes were lost before the first admin had fetched that change. It restored the cluster and confirmed its access, and the client was served again.
If the anchors are lost too, the same goes for a retired CA, and for the verdicts that an accepted loss gave up.

## Cause

Neither the source nor `ca.register/` has the change. Anchors that survive show that a revocation is missing, but not whose.

## Why it seemed that no fix was possible

If the anchors are gone, the restore has the same inputs whether or not the client was revoked, and the client shows the same certificate. So it is served in both cases or in neither, and neither means shutting out the whole fleet for good.
The cluster therefore [serves no client](restore-lacks-unseen-changes.md) until the admin has checked its access and confirmed it. An archive narrows the gap to about a second.

## Fix

That argument shows only that the restore needs another input. A revocation now succeeds only once it is in the admins' record, a loss's cut goes there before the new shard serves, and [a restore replays the record](../one-decision-for-a-restore.md).
If the record is destroyed too, the admin must say so, only `admin.toml` is served, and the plan says what is unknown. That is a limit.

## Test

`e2e.TestAConfirmedRestoreRefusesAClientThatAnotherAdminRevoked`, `e2e.TestARestoreLeavesOutWhatAnotherAdminsLossHasGivenUp` and `rescue.TestARestoreRefusesOrRevivesNothingAfterEveryShortHistory`.

## Cost

`accept-loss` and `restore` need the record.
