# Some secrets stay exposed

Status: fixed

**Found by:** A reading of the project's own journal.

**How it showed.** Key files that everyone could read were used, and stayed so. A removed node's folder keeps the root keys. A request that straddles a rotation leaves a copy under the retired key in the log, and a split's parent keeps its child's contents.

**Cause.** Nothing checked a file's mode when it was read, and nothing erases what is no longer used.

**Fix.** Both libraries, the commands and the machines take other users' access from a key's file as they read it, if those users can reach it (`internal/client/profile/private.go`). A file that can't be changed is refused. At first it was used with a warning, so that a container's mounted secrets would open, but those can be mounted with mode 0400.

**Attempt.** We deleted `root-keys` from a node after its removal, as the node or the command could. `serve --salvage` then would not start from that folder, though its stores [may be a shard's last copy](removed-replica-deletes-last-copy.md).
It could be made to start. But the file may also have the last copy of an older key that those stores or a backup need, and no machine can tell. Deleting it would trade a known exposure for a loss.

**An unfinished removal.** The map records the root keys in a removed node's folder: the one in use when it is shut out, and all that it reported if it still ran, or else all that the other nodes had. An independent test found that last case missing. `status --strict` fails until none of those is in use, or `node remove --folder-destroyed` is given
(`internal/server/control/removal.go`). `e2e.TestARemovalIsUnfinishedUntilItsFolderIsDestroyed` and `e2e.TestARemovalIsFinishedByARootKeyThatItsFolderLacks` cover it. Nodes that were removed before feature level 2 have no such record.

**What remained has [its own entry](removed-node-keeps-its-keys.md).** A node is often removed because it is dead or stolen, and then no code of ours runs on it. So the operator has to destroy the folder or change the root key in any case, and `node remove` says to destroy it.
The copies in the log and in a split's parent are encrypted, and lie only on nodes that were trusted with those contents.

**Tests.** `e2e.TestSecretsThatEveryoneCanReadAreMadePrivate` failed before, and `clients/typescript/test/private.test.ts` covers that library. `profile.TestAKeyThatCannotBeMadePrivateIsRefused` covers the refusal.

**Cost.** A second user who read such a file only as one of the others needs its group. Independent testing showed how that comes about: one `get` by root, with a profile of mode 0644 that a service uses, locks the service out at its next start. The manual never had that mode, and the changelog has the step.
