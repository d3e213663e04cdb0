# A restore lacks the revocations and settings that only the lost cluster knew

Status: fixed

## Who found it

We did, when we built `restore`.

## How it showed

On real processes, a client was revoked after the backup. The cluster was restored with a copy of `admin.toml` and `ca.key` that had no register beside it, and it served that client.

## The first fixes

If a later root key was known and the file lacked it, `restore` said so and went on under the old key, which may have leaked. It now refuses until `--use-root-key` names one.
It also follows a change that [was interrupted](interrupted-root-use-leaves-no-note.md), that [a salvage lacks](salvage-restores-given-up-root-key.md), that [an earlier restore followed](second-restore-gives-up-root-key.md), or that another profile in its directory made or saw.

The first admin now keeps the quotas and retentions that it sets or sees in `ca.register/`, and `restore` takes those that are later than the backup. It never takes a shorter retention, since the restore may be meant to undo one.

## Why we thought the rest could not be fixed

Take two runs with the same backup and the same admin's directory. In one, another admin then revokes a client, and every disk that recorded it is lost. In the other, nobody does.
`restore` has the same inputs in both, and that client presents the same certificate. So it is served in both, or in neither. Since it could be any client, neither means shutting the whole fleet out after every restore, with no way left to send it new profiles.

Where a disk does survive, a salvage takes the newest map from it. Where none does, `restore` can't know, so it writes nothing until the admin has confirmed a plan that names these changes as missing.

## Fix

The argument assumes that only nodes record a change, and that a restored cluster must serve at once. Neither holds any more. Every change of access has a number, which the anchors of the node that took it hold before the admin hears of it ([access-log](../access-log.md)).
A restore that can't show from the old anchors that it has the last change serves only `admin.toml`, until `clients --confirm NUMBER`. Clients wait meanwhile, and need no new profiles.

[What remains](confirmed-restore-lacks-a-change.md) is an admin who confirms a state that lacks a revocation. If every copy of a change is lost, nothing can name its client.

## Tests

`scenario.TestARestoreThatMayLackARevocationServesOnlyItsFirstAdmin`, `rescue.TestAccessIsProvenOnlyIfNoChangeCanBeMissing` and `e2e.TestARestoreServesNoClientUnderAccessThatMayBeOld`.
