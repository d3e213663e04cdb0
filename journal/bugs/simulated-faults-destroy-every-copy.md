# The simulator's faults can destroy every copy of some contents

Status: fixed

**Found by:** The simulator, seed 919.

**How it showed.** The final read of a head failed with "the contents are damaged on every replica".

**Cause.** The answer was true, and the test's expectation was wrong. One node's log had never reached the entry. The contents rotted on the second. A clone of the third, from an older disk, then copied the second's store, and the original was removed.

**Fix.** That seed was required to give that error for that one version, and to pass every other check. Later changes have given it another course, so it has no exception now. Excusing the error wherever something has rotted was rejected, since it would hide a node that deletes a last copy. The simulator now searches copies of every disk from before and after each fault for the version's bytes. It excuses the version only if a fault took the last copy in a run with rot, and requires it back once that disk returns. An earlier check returned disks whenever every member had been struck, and allowed that in one run of 1,000, which could hide a repair that drops contents.

Seed 301468 met it later. One node got an older log beside its current store, which pointed into a part of the log that was then gone. It rejoined, and left those contents to be mended in the background.
The other two nodes were wiped within 80 ms of its opening that store, before it had mended them. That was [a bug of the product](older-logs-lose-contents.md).

Seed 242 was wrongly put down to this too. There [a node deleted the last copy](returned-log-loses-last-copy.md).

**Test.** `sim.TestSeeds`.

**Cost.** None.
