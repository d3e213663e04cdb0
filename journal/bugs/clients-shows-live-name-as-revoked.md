# `clients` showed a name as revoked while it committed

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The first release had revoked a name and enrolled it again. After the upgrade, `clients` said `revoked`.

**Cause.** Any revoked name that the register lacked was taken to be shut out, but the first release recorded no readmission.

**Fix.** A new revocation has one more byte after its number, which earlier releases ignore. A name with no entry and no such byte is `maybe_revoked`. The first release's own command can still readmit without a record.

**Test.** `admin.TestARevocationByTheFirstReleaseIsInDoubtUntilTheNameIsRevokedOrEnrolledAgain`

**Cost.** One byte for each revocation. A name that the second release revoked, and that was never in the register, is also `maybe_revoked` until it is revoked again.
