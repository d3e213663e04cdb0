# Commands said nothing when they could not write `ca.register/`

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The admin's disk was full. `revoke`, `retention` and `clients` exited 0 in silence. A restore of an earlier backup then served the revoked client, and dropped data under the old retention.

**Cause.** A failure to write the copy was dropped whenever the cluster had been asked, from when the copy mattered only offline.

**Fix.** Those commands and `quota` still do their work, and then fail, saying that the change is in force (`syncRegister` in `cmd/ledgerlock/register.go`). A copy that is damaged counts too.
If it is read-only, they warn, since a container often has the profile's directory so, and could never succeed. `enroll` warns.

**Test.** `e2e.TestAChangeThatTheAdminsCopyCannotTakeFails`

**Cost.** A script that revokes names one by one may stop at the first, until the disk has room.
