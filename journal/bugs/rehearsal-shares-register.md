# A rehearsal's profile beside the real one shared its register

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** Both admins' profiles were in one directory. A client that was revoked in the rehearsal was then revoked in the real cluster, at the real admin's next `clients`.
The rehearsal's settings also counted as later than any of the real cluster's, so a real restore went by its retention, and dropped data.

**Cause.** The files in `ca.register/` were named by the cluster's ID, which a rehearsal shares.

**Fix.** A rehearsal's files have its tag in their names, as its notes of root keys already did (`FileTag` in `internal/shared/pki/restore.go`).

**Test.** `e2e.TestARehearsalsProfileBesideTheRealOneSharesNoRegister`

**Cost.** A rehearsal that an earlier release made starts a new copy, which its cluster fills.
