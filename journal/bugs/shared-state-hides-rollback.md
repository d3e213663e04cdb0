# A process that shares the state directory can erase the proof of an unnoticed rollback

Status: fixed

**Found by:** A review of the [fix for accepted losses](shared-state-hides-loss.md), and then a unit test.

**How it shows.** A command gets a receipt beside an idle gateway. The nodes and too many anchors are [put back from snapshots](block-snapshots-of-every-anchor.md), and others commit past the lost version.
The gateway reads the object. Its higher head replaces the command's proof, which was never shown to the shard, so nothing halts.

**Cause.** The directory keeps one proof for each object, and within an epoch the higher wins. The gateway had not read the other, so its request did not name it.

**What was tried.** We let the lower head stay unless it had been named, as between epochs. That drops the newest proof in everyday sharing, so an accepted loss of that version goes unreported, which is the commoner fault.

**Fix.** When two processes' heads meet, the higher is named as before, and the lower is kept in a record of its own, as displaced. The next call on the object asks the shard about it, and then drops it.
If the shard lacks it, it becomes the evidence, and the shard halts or states a loss.
At first the call that had not read the proof was still served, as a review of this journal pointed out. Each call now reads the log's end first.

**Test.** `ledgerlock.TestNoCallIsServedAHistoryThatAnotherProcessHasStoredAProofAgainst`, `scenario.TestProofInASharedDirectoryExposesARestoreOfEveryMachine`, `scenario.TestSharedDirectoryWithoutARollbackCostsOneReadWhenHeadsMeet` and `intent.TestAHigherHeadReplacesNoProofThatItsProcessHadNotRead`.

**Cost.** Each call opens the log and looks at its end, unless its process holds the lock. Concurrent calls share that. After two heads have met, the next read takes one more round trip, and the next write two, unless one head links to the other. An object keeps at most 16 displaced proofs. The log has a new kind of record, which earlier releases pass over, and drop when they rewrite it.
