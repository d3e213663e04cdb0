# `revoke` exits 0 for a misspelt name

Status: open

**Found by:** A reading of the project's own journal.

**How it showed.** It warned, revoked the misspelt name, and the stolen profile went on working.

**Cause.** The register lacks the names that the first release enrolled, or that were enrolled offline elsewhere. So an unknown name may be a real one, and the command took it for one.

**Fix.** It still revokes every name, so that no script leaves a real one in, and then fails with `not_found` unless `--unregistered` is given. It also fails if it can't read the register. A guess by spelling was rejected: on a numbered fleet, every name is one letter from another.

**Attempt.** We made it fail on an empty register too, and took that back. Each `revoke` in a first-release user's script then exited 1, for a real name as for a misspelt one, and a script that stops at an error would have left its later names in.

**Why the rest can't be fixed.** Nothing records the names that the first release enrolled, so a misspelt one and a real one are the same input. While the register is empty, failing would break every script of that release and catch nothing.

**Tests.** `e2e.TestRevokingAMisspeltNameFails` failed before. `e2e.TestMisspellingANameOfTheFirstReleaseFails` is expected to fail.

**Cost.** A script that revokes names which the register lacks needs the flag.

Known issue: `revoke` can't check the spelling of a name that only the first release enrolled. With `--unregistered`, or while the register is empty, it only warns of a misspelling. Enroll those names again, which registers them.
