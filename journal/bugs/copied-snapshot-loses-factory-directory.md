# After a restore by copying, going back kept the bad version and deleted the factory's directory

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** The trial's directory had got the inode that the record had for the factory's.

**Cause.** The bare number outranked the contents.

**Fix.** The record has the time of birth too, and the contents outrank both.

**Test.** `agent.TestADirectoryThatGetsTheOriginalsInodeIsNotTakenForIt`.

**Cost.** None.
