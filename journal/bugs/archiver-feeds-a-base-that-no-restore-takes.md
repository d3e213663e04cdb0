# An archiver could keep a base current that no restore would take

Status: fixed, before any release

**Found by:** A review, which asked what tells a follower that its base is still the newest.

**How it showed.** A segment went missing. A second follower, run by hand, found that first, made the next base, and was stopped. The first went on with the old base for up to an hour, and reported a lag of a second. A restore took the new base, and lacked every commit since.
A damaged segment at the end of an unfinished later base had a like effect: the follower went on with the earlier one, and every restore failed on the later.

**Cause.** A follower took the absence of a closing segment for proof that its base had no successor. A base that has been given up is never closed.

**Fix.** Every 10 s a follower lists what follows its base, and starts over if a restore would stop there. That is one more request. If it can't use the later base, it makes another beyond that.

**Test.** `scenario.TestAFollowerMovesToTheBaseThatARestoreWouldTake`, `scenario.TestAFollowerMakesABaseBeyondADamagedOneThatWasNeverFinished`.
