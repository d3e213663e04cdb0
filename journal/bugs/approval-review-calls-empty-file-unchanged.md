# A review said that a change which empties a file left it the same

Status: fixed

**Found by:** Independent testing of the approvals, before their release.

**How it showed.** For a change from `approve new --allow-empty`, `approve sign --offline` printed "the contents stay the same". Signing it would have let CI empty every appliance's file.

**Cause.** With no approved head, the review compares the contents with nothing. An empty file gave no diff, and that was taken for no change.

**Fix.** It says "the file is empty".

**Test.** `e2e.TestApproversSeeTheRealChange`.
