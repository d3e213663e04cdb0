# Running `enroll --list` again revived a profile that narrowing had ended

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** A first-release profile was ended by enrolling its name with fewer rights. The original `enroll --list` then exited 0, and every copy of that profile could commit again.

**Cause.** The command recorded the profiles that it kept, which widened the register's entry. Enrolling over the ended file did the same.

**Fix.** Both refuse, and say to revoke the name first. If the ended profile's file is not where the command writes, nothing records that it exists, and giving the name those rights again does admit it.

**Test.** `e2e.TestEnrollingAListAgainRevivesNoNarrowedProfile`

**Cost.** None that was measured. It is on no path that a commit takes.
