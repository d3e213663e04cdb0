# An audit ended at the first doubtful head, and did not say that it was unfinished

Status: fixed

**Found by:** Independent testing.

**How it showed.** A cluster went on from a salvage that had printed `NO HEAD`. `audit` stopped at the first such name, with the result `broken`, and never checked the other objects.

**Cause.** The audit took `ErrDamaged` for damaged contents, and read again without them. A doubtful head fails that read too, and the error ended the sweep. The command preferred `broken` to `unfinished`.

**Fix.** A doubtful head is a finding, and the audit goes on. An audit that has findings and ends early says `broken and unfinished`, and its JSON has `unfinished`.

**Test.** `scenario.TestARestoreGivesNoVerdictForASalvagesUnprovenEntries` audits such a head.

**Cost.** None. The object's earlier versions can't be checked until its next commit.
