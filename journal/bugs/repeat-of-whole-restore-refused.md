# A restore that was killed after its last rename could not be repeated

Status: fixed

**Found by:** A loop that killed `restore --fetch` ever later.

**How it showed.** The repeat said only that `admin.toml` exists, and left `.fetching` behind. The cluster was whole.

**Cause.** The command refused an existing profile before it looked for the note of an attempt. It also deleted that note before `.fetching`.

**Fix.** The note is read first, and deleted last. If the attempt's own profile has been moved into place, the repeat only tidies up and reports. It writes nothing to the record, since the cluster may have served by then. Any other `admin.toml` is still refused.

**Test.** `e2e.TestARestoreThatIsKilledOnceItsClusterIsWholeIsFinishedByARepeat`.

**Cost.** None.
