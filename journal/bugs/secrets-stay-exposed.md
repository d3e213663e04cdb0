# Some secrets stay exposed

Status: open

**Found by:** A reading of the project's own journal.

**How it shows.** Key files that everyone can read are accepted. A removed node's folder keeps the root keys. A request that straddles a rotation leaves a copy under the retired key in the log, and a split's parent keeps its child's contents.

**Cause.** Nothing checks a file's mode when it is read, and nothing erases what is no longer used.

**What was considered.** Refusing such files would stop running installations at their upgrade, such as those whose container mounts its secrets for everyone to read. No fix has been built.

**Test.** `e2e.TestAProfileThatEveryoneCanReadIsRefused`, which is expected to fail.

Known issue: Profiles and key files that everyone can read are not refused, and a removed node's folder keeps the root keys. Keep the modes that the commands set, and destroy a removed folder.
