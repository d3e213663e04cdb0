# A write could fail with "intents.log.tmp: file exists" just after its state directory was removed

Status: fixed

**Found by** independent testing, once, on a machine under heavy load. Its harness removes and restores directories that several running processes share.

**How it showed.** One call failed with that error. No verdict was wrong. The run's logs were not kept, so we found the cause by reading the code.

**Cause.** Only the holder of the directory's lock makes a new log. If the directory is removed just then, a second process locks the new one, and both create the temporary file.
The writer took the lock again if a file was missing, but not if one was in its way.

**Fix.** It now does so in both cases.

**Test.** `intent.TestASaveTakesTheLockAgainIfAnotherProcessIsMakingALog`.

**Cost.** None.
