# A write could fail with "in use by another process" though no process had the state directory

Status: fixed

**Found by** independent testing, once, on a machine under heavy load. Its clients start commands, and their state directories are restored while they run.

**How it showed.** One call of 72,447 failed at once with that error. No verdict was wrong. The run's logs were not kept, so we found the cause by reading the code, and then showed it in tests.

**Cause.** The wait for the directory's lock never ends in that bare error while a save waits. The lock of the sender's number can: a client that finds its directory replaced lets go of that number, and locks it again. Two things could be in its way.

- Closing a file did not end the lock while a child had been forked, and had yet to run its program. That takes long on a busy machine. The directory's own lock had been mended for this, and the numbers' had not.
- To ask whether a number was locked, a process took a shared lock on it. That could also leave a new write or `Open` without its lock.

**Fix.** A number is unlocked before its file is closed. The question is now `F_OFD_GETLK`, which takes no lock. Windows has no such call, so there a question still takes a shared lock for a moment.

**Test.** `host.TestALockEndsThoughAChildHasItsDescriptor` and `TestAskingAboutANumberKeepsNobodyFromLockingIt`. Each failed with that message.

**Cost.** One more system call for each number that is let go.
