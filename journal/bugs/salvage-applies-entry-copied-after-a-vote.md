# A salvage could apply a deposed leader's entry

Status: fixed

**Found by:** The model of random Raft groups that was written for [another bug](salvage-omits-commit-before-a-vote.md), when it was run on the old rule.

**How it showed.** A replica voted for a candidate that lacked an entry. It then lost its disk, and repaired itself from a log that had the entry. A salvage read disks from that moment, and applied the entry. The group had gone on to decide another in its place.

**Cause.** A holder in a later term counted if every voter without the entry was in the newest term, and showed no entry of that term. But a disk may be from before its replica won.

**Fix.** That rule is gone. What a disk does not show never counts for an entry.

**Test.** `replica.TestSalvagesOfRandomGroupsKeepWhatWasDecidedAndNothingElse`, and the case "a repair may have copied it after the vote" of `TestASalvageCountsOnlyWhatNoLeaderCouldHaveUndone`.
