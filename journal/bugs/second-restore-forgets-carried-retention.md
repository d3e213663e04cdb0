# A second restore readmitted a client that the first had kept out

Status: fixed

**Found by:** Independent testing of the fixes to restores. The second release loses the revocation too.

**How it showed.** A client was revoked and the retentions lengthened after a backup. A restore carried both over. The same backup was then restored again, with the new cluster's `admin.toml`, and lacked both.

**Cause.** `ca.register/` appeared beside the new profile only once a command had fetched it from the new cluster.

**Fix.** `restore` writes it there before the profile, except for a rehearsal.

**Test.** `e2e.TestASecondRestoreKeepsWhatTheFirstCarriedOver`.

**Cost.** None.
