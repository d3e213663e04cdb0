# `revoke` exited 0 for a misspelt name

Status: fixed

**Found by:** A reading of the project's own journal.

**How it showed.** It warned, revoked the misspelt name, and the stolen profile went on working.

**Cause.** The register lacks the names that the first release enrolled, or that were enrolled offline elsewhere. So an unknown name may be a real one, and the command took it for one.

**Fix.** It still revokes every name, so that no script leaves a real one in, and then fails with `not_found` unless `--unregistered` is given. It also fails if it can't read the register. A guess by spelling was rejected: on a numbered fleet, every name is one letter from another.

The first fix made an exception for an empty register, to spare the first release's scripts. That left the bug in just the clusters whose names can't be checked, so the exception is gone.
Nothing records those names, so with `--unregistered` the admin vouches for the spelling.

**Tests.** `e2e.TestRevokingAMisspeltNameFails` and `e2e.TestMisspellingANameOfTheFirstReleaseFails` failed before.

**Cost.** A script that revokes names which the register lacks needs the flag.
