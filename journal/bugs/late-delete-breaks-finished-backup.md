# A late copy of a deletion removed a shard from a finished backup

Status: fixed

## Who found it

Independent testing of backups, on release 0.4.

## How it showed

A shard split during a backup to a bucket, so the command deleted its parts and began again. One request was held up, repeated, and delivered after the command had exited 0. The backup then lacked that shard.

## Cause

The command wrote a name again while a request to delete it could still arrive.

## Fix

The bucket's store records each name for which it has sent a deletion that was not answered with success. A backup refuses to write such a name, and leaves its lock, so that no later backup goes there either.

A condition on the object's tag would not help, since the new object may have the same contents. Names that are never used twice would need a new format of backups.

## Test

`place.TestNoBackupIsWrittenWhereADeletionMayStillArrive`.

## Cost

A backup that has to write a file again fails if the bucket also fails that deletion's first try. It then needs another place.
