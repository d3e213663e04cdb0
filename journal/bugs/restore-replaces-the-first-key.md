# A restore could replace the key of generation 1, and leave all contents unreadable

Status: fixed

**Found by:** A check of clients' records after a restore from an archive.

**How it showed.** The backup or archive was of a cluster that had not rotated its keys yet, and the admin's copy of the access log had a later revocation. `backup verify`, `restore` and `status` passed.
Every read then failed with "the key wrap does not open". The backup itself was intact, and restoring it again with this fix gives all of it.

**Cause.** A restored control group made a first keyring with the number 1, and only then jumped past the backup's generations. A shard took that keyring for a revision of its own generation 1 if its revision was higher,
and adopted its keys. A revocation raises the revision, and so does the change of root key that follows each restore. `a6a137e1` has the same two pieces of code.

**Fix.** The first keyring already has a number beyond the backup's. From feature level 2 on, a revision also changes no key: the shard wraps its own afresh.
That covers a loss that is accepted from a backup which is ahead of a control group that was rolled back. Below level 2 an entry has to be applied as `a6a137e1` does.

**Why no test had it.** The restores in tests either rotated first, or had no revocation that the backup lacked.

**Tests.** `control.TestARestoredClusterReusesNoGeneration` and `ledger.TestARevisionChangesNoKey`.
