# `revoke` exits 0 for a misspelt name

Status: open

**Found by:** A reading of the project's own journal.

**How it shows.** It warns, revokes the misspelt name, and the stolen profile goes on working.

**Cause.** The register lacks the names that the first release enrolled, or that were enrolled offline elsewhere. So an unknown name may be a real one.

**What was considered.** Refusing unknown names would break the documented way to revoke those, and a guess by spelling fails on numbered fleets, where every name is one letter from another. No fix has been built.

**Test.** `e2e.TestRevokingAMisspeltNameFails`, which is expected to fail.

Known issue: `revoke` only warns about a name that it has never heard of, and exits 0, so a misspelling leaves a thief in. Check the result with `clients NAME`.
