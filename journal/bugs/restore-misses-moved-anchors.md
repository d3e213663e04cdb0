# `restore` did not look for anchors that had moved since the backup

Status: fixed

**Found by:** A review of `restore`, and then a test on real processes.

**How it showed.** An anchor was replaced at a new address after the backup. With the nodes off and that anchor running, `restore` went on. If most anchors had moved, the old nodes could serve again when they returned.

**Cause.** It looked for anchors only at the backup's addresses.

**Fix.** It also looks at the addresses in `--topology`, and at those of the newest map that the first admin has seen. Each command that adds, replaces or removes machines keeps that in `ca.register/`, as those that use the register do.
An offline `move` changes no map that the admin sees, so its machines were still missed. The first admin now also keeps each address that `status` shows it, or that `move` gives along with its profile.
An address that none of these sources has can't be found, so the operator still has to stop every old machine.

**Test.** `e2e.TestARestoreFindsAnAnchorThatHasMovedSinceTheBackup` and `e2e.TestARestoreFindsAnchorsThatWereMovedOffline`.

**Cost.** Those commands write two small files when the map has changed, and the first admin's `status` writes one when it sees a new address.
