# A backup to a URL is written to a local directory

Status: fixed

**Found by:** Independent testing.

**How it showed.** `backup create s3://bucket/monday` said that the backup was intact. It was in a directory named `s3:`, on the admin's own machine.

**Cause.** A URL is a valid path.

**Fix.** Before any command runs, each argument and flag that its usage calls a file or a directory is refused if it starts with a scheme and `://`. So a new command gets the check without asking for it. A backup's place may be `s3://bucket/prefix`, which now leads to that bucket. An object's name may still be a URL.

**Test.** `e2e.TestAURLIsRefusedInPlaceOfAPath`.
