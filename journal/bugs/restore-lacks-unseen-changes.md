# A restore lacks the revocations and settings that only the lost cluster knew

Status: open

Known issue: A restored cluster lacks each revocation, change of root key, quota and retention that is newer than its backup and is not recorded beside the admin's profile. So a revoked client can be served again. Restore with the admins' newest directory, check the plan, and repeat what is missing.

## Who found it

We did, when we built `restore`.

## How it showed

On real processes, a client was revoked after the backup. The cluster was restored with a copy of `admin.toml` and `ca.key` that had no register beside it, and it served that client.

## What has been fixed

If a later root key was known and the file lacked it, `restore` said so and went on under the old key, which may have leaked. It now refuses until `--use-root-key` names one.
It also follows a change that [was interrupted](interrupted-root-use-leaves-no-note.md), that [a salvage lacks](salvage-restores-given-up-root-key.md), that [an earlier restore followed](second-restore-gives-up-root-key.md), or that another profile in its directory made or saw.

The first admin now keeps the quotas and retentions that it sets or sees in `ca.register/`, and `restore` takes those that are later than the backup. It never takes a shorter retention, since the restore may be meant to undo one.

## Why the rest can't be fixed

The backup and the admin's directory are the same as in a run where nothing was changed, and in that run every client must keep its access. Shutting all clients out until they are enrolled again would cover both, and would strand a fleet that can't be reached otherwise.

## Tests

`e2e.TestEveryRestoreFollowsAChangeOfRootKeyThatWasInterrupted` checks the refusal, and `e2e.TestARestoreKeepsLaterQuotasAndLongerRetentions` failed before. `scenario.TestARestoreKeepsARevocationThatOnlyTheLostClusterKnew` is expected to fail.
