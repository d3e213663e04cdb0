# A record in a shared directory shuts out every user but its first writer

Status: fixed

## Who found it

An independent test of the admins' record, with two Unix users.

## How it showed

The record's directory had the admins' group and mode 2775. Every `revoke` of the second admin exited 4, with "permission denied".

## Cause

The record used the store of archives, which makes directories with mode 0700 and files with mode 0600. Neither a umask nor a default ACL can widen those. So one command under `sudo` also left an entry that the record's own user could not read.

## Fix

Whatever the record makes gets its directory's mode, and from root that directory's owner too, before it gets its name. Going by the umask would have failed with the usual 022. Archives stay private.

## Test

`adminrecord.TestWhateverIsWrittenInADirectoryHasItsPermissions`

## Cost

A directory that does not exist is still made private, so admins who are different users must make it first.
