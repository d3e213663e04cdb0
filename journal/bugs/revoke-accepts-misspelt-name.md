# `revoke` exits 0 for a misspelt name

Status: fixed

**Found by:** A reading of the project's own journal.

**How it showed.** It warned, revoked the misspelt name, and the stolen profile went on working.

**Cause.** The register lacks the names that the first release enrolled, or that were enrolled offline elsewhere. So an unknown name may be a real one, and the command took it for one.

**The first fix.** It revoked every name, so that no script left a real one in, and then failed with `not_found`, unless `--unregistered` was given or the register was empty. A guess by spelling was rejected: on a numbered fleet, every name is one letter from another.
We made it fail on an empty register too, and took that back, since each `revoke` in a first-release user's script then exited 1, for a real name as for a misspelt one. We argued that the two are the same input.

**Fix.** They need not be. A node now records each name that connects while the register lacks it, and `--certificate` takes a name from a certificate that the CA has issued. So exit 0 always means that the name was issued, and any other name is revoked and then fails.
The record of a connection has no rights. With the certificate's rights it would have ended a second certificate of the first release with the same name and other prefixes, as narrowing does.
`--unregistered` is still parsed, and does nothing: a script that has it would otherwise stop with a usage error before it had revoked anyone.

**What remains.** A slip that spells another real name.

**Tests.** `e2e.TestRevokingAMisspeltNameFails` and `scenario.TestANameIsRegisteredWhenItFirstConnects`.

**Cost.** A script fails, after revoking, for a name that the register lacks and that has not connected since the upgrade was finished.
