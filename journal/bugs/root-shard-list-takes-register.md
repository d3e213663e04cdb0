# Root's `shard list` took `ca.register/` from the profile's owner

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** Root ran `shard list` with a user's `admin.toml`. The files in `ca.register/` were then root's, and that user's `enroll` failed.

**Cause.** They were replaced by files of whoever wrote them. So were the notes of root keys.

**Fix.** What root writes beside an admin's profile goes to the directory's owner, as in a state directory (`host.WriteUsersFile`).

**Test.** `e2e.TestRootLeavesTheAdminsNotesToTheirOwner`

**Cost.** None.
