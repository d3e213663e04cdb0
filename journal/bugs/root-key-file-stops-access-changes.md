# A root key that was kept as `NAME.root-key` stopped all changes of access, and the error said to delete it

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

With such a file beside the profile, `enroll` failed and `revoke` exited 4. Each called the file damaged.

## Cause

Every file with that ending passed for one of release 0.5's notes, and its form was judged before its cluster.

## Fix

A file that does not begin with this cluster's tag is left alone.

## Test

`adminrecord.TestAFileThatIsNamedLikeANoteOfARootKeyIsLeftAlone`.

## Cost

None.
