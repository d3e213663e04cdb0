# After an interrupted `keys root use`, a restore went back to the old root key

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

`keys root use` was interrupted, and the cluster finished the change. A restore of an earlier backup, with both keys in its file, ran under the old key.

## Cause

The command wrote its note only after the change had settled, half a minute after sending it.

## Fix

It first writes `PROFILE.asked.root-key`, which counts for any backup from before the command's time-out. If the change never came, a restore goes on under a key that the admin meant to use, which does no harm.
`keys root status` also notes a key that is news. The notes of every profile in the directory count, since the admin who restores need not be the one who changed the key.

## Tests

`e2e.TestEveryRestoreFollowsAChangeOfRootKeyThatWasInterrupted`, which failed before, and `deploy.TestWhichRootKeyFollowsABackups`.

## Cost

After a change that failed for a mistyped ID, restoring an earlier backup takes `--use-root-key`.
