# A second restore went back to a root key that had been given up

Status: fixed

## Who found it

Independent testing of the backups.

## How it showed

A restore rightly went on under a key that was newer than its backup. The same backup was then restored with the new `admin.toml`, and that cluster ran under the old key.

## Cause

`restore` wrote no note of the root key beside the new profile.

## Fix

It writes one before the profile, with the key that it chose and those that were given up. The note is dated by the backup and the earlier note, so a fast clock can't put it ahead of later changes.

## Tests

`e2e.TestEveryRestoreFollowsAChangeOfRootKeyThatWasInterrupted` restores twice.

## Cost

One more file in the new cluster's directory.
