# Bugs, by package

Each loss, wrong answer or other notable bug has an entry, with its cause, its fix and its test. An entry stands under the package whose code or tests it concerns most.
All are fixed, but for those marked. [The known issues](../docs/known-issues.md) have the remedies for the open ones.

## The TypeScript client

- [answer-to-an-earlier-copy-wastes-a-turn](bugs/answer-to-an-earlier-copy-wastes-a-turn.md): A turn ran out because its writer ignored the answer to an earlier copy.
- [gateway-cannot-acknowledge-listing](bugs/gateway-cannot-acknowledge-listing.md): The gateway could not acknowledge the loss that its listing had reported.
- [gateway-watch-starves-beside-down-shard](bugs/gateway-watch-starves-beside-down-shard.md): The gateway's watch withheld commits while another shard was down.
- [reconcile-stuck-on-lost-cursor](bugs/reconcile-stuck-on-lost-cursor.md): `reconcile` kept failing if only its cursor remembered a lost version.
- [slow-update-outlasts-its-turn](bugs/slow-update-outlasts-its-turn.md): An Update on a slow link outlasts its turn.
- [typescript-drifts-on-unsettled-ids](bugs/typescript-drifts-on-unsettled-ids.md): The TypeScript client forgot an ID that could still commit.
- [typescript-drops-proof-after-ca-change](bugs/typescript-drops-proof-after-ca-change.md): After a change of the CA, the TypeScript client dropped its proofs.
- [typescript-freezes-while-cluster-waits](bugs/typescript-freezes-while-cluster-waits.md): A TypeScript program froze while its cluster waited for `resume`.
- [typescript-lacks-link-fixes](bugs/typescript-lacks-link-fixes.md): The TypeScript client lacked four of the Go client's rules.
- [typescript-never-rereads-profile](bugs/typescript-never-rereads-profile.md): A running TypeScript client never took up a new profile.
- [typescript-never-saves-refused-proof](bugs/typescript-never-saves-refused-proof.md): The TypeScript client never tries again to save a proof.
- [typescript-offers-no-proofs](bugs/typescript-offers-no-proofs.md): The TypeScript client kept its proofs from a cluster that was about to resume.
- [typescript-read-only-state-cannot-acknowledge](bugs/typescript-read-only-state-cannot-acknowledge.md): The TypeScript client could not acknowledge a loss on a read-only state directory.
- [typescript-rehearsal-verdicts-differ](bugs/typescript-rehearsal-verdicts-differ.md): TypeScript's verdicts from a rehearsal did not say so.
- [typescript-removed-state-stops-writes](bugs/typescript-removed-state-stops-writes.md): The TypeScript client never wrote again once its state directory was removed.
- [typescript-resolve-closes-misspelt-object](bugs/typescript-resolve-closes-misspelt-object.md): The TypeScript client closed an ID on a misspelt object, and one damaged intent hid the rest.
- [typescript-starves-beside-down-shard](bugs/typescript-starves-beside-down-shard.md): In TypeScript, calls to a shard that was down ended the uploads to others.
- [typescript-starves-on-shared-state](bugs/typescript-starves-on-shared-state.md): TypeScript processes that shared a state directory starved each other.
- [typescript-starves-on-thin-link](bugs/typescript-starves-on-thin-link.md): The TypeScript client could not move 1 MiB over 100 kB/s.
- [watches-end-at-half-the-limit](bugs/watches-end-at-half-the-limit.md): A client's watches ended at half of its name's limit.

## The library

- [cancelled-open-keeps-its-turn](bugs/cancelled-open-keeps-its-turn.md): A cancelled Open holds its object for a turn.
- [checker-takes-nudge-for-stray-reply](bugs/checker-takes-nudge-for-stray-reply.md): The simulator took a watch's nudge for a reply that nobody had asked for.
- [chmod-or-snapshot-closes-writes](bugs/chmod-or-snapshot-closes-writes.md): A `chmod -R` or a hard-link copy of the state directory closed a running write.
- [close-hangs-on-shared-state](bugs/close-hangs-on-shared-state.md): Close hung while another process had the state directory.
- [closed-client-error-does-not-match](bugs/closed-client-error-does-not-match.md): A closed client's error was not always ErrClientClosed.
- [closed-commits-hold-the-object](bugs/closed-commits-hold-the-object.md): Commits that are closed again and again hold up an object's other writers.
- [commit-just-after-an-emergency-is-closed](bugs/commit-just-after-an-emergency-is-closed.md): An emergency rotation closed a `Commit` that began after it.
- [commit-takes-rollouts-intent](bugs/commit-takes-rollouts-intent.md): A first commit took an interrupted rollout's intent for its own.
- [concurrent-deletes-both-commit](bugs/concurrent-deletes-both-commit.md): Two delete commands both deleted one object.
- [distant-compare-and-commit-starves](bugs/distant-compare-and-commit-starves.md): A distant loop of Head and Commit starves.
- [earlier-false-when-intent-resent](bugs/earlier-false-when-intent-resent.md): Earlier was false for the verdict of a resent intent.
- [first-retry-waits-for-its-handshake](bugs/first-retry-waits-for-its-handshake.md): A new client whose first call was refused waited about 3 s to repeat it.
- [full-disk-reconcile-misses-queued-write](bugs/full-disk-reconcile-misses-queued-write.md): On a full disk, `reconcile` missed a write in the gateway's socket.
- [full-nodes-make-tries-dear](bugs/full-nodes-make-tries-dear.md): A client that full nodes turned away came round too slowly.
- [full-state-disk-swallows-later-change](bugs/full-state-disk-swallows-later-change.md): A state disk that filled during a commit made it answer a later change.
- [gateway-reads-stay-lost](bugs/gateway-reads-stay-lost.md): A running gateway still answered "lost" after the acknowledgement.
- [gateway-told-intent-swallows-next-change](bugs/gateway-told-intent-swallows-next-change.md): A change was reported and never made, after the gateway had told a line's verdict.
- [held-writes-leave-silence-unprobed](bugs/held-writes-leave-silence-unprobed.md): Writes were held, or met a dead connection, after an overload had ended.
- [hopeless-command-loop-stalls-writers](bugs/hopeless-command-loop-stalls-writers.md): A loop of commands that could not win still got turns.
- [idle-client-makes-too-old-id](bugs/idle-client-makes-too-old-id.md): A client that had lost its connection made an ID that was too old to tell.
- [interleaved-replies-destroy-each-other](bugs/interleaved-replies-destroy-each-other.md): Two replies whose datagrams are interleaved destroy each other.
- [late-retention-drops-at-once](bugs/late-retention-drops-at-once.md): A retention of `6m` was taken on trust, and dropped months of contents at once.
- [missed-skips-unapplied-version](bugs/missed-skips-unapplied-version.md): Missed does not show a version that the program failed to apply.
- [missedsince-denies-own-submit](bugs/missedsince-denies-own-submit.md): MissedSince denied a head that was in the chain.
- [new-client-takes-call-back-for-answer](bugs/new-client-takes-call-back-for-answer.md): A new client takes the call back of a node of 0.6 for the answer to its call.
- [offline-commit-takes-other-contents-id](bugs/offline-commit-takes-other-contents-id.md): An offline commit printed another change's ID.
- [old-client-takes-credit-for-answer](bugs/old-client-takes-credit-for-answer.md): A client of 0.6 takes a credit for the answer to its call.
- [one-long-write-among-slow-disks](bugs/one-long-write-among-slow-disks.md): One long write made a node give way when all disks had just become slow.
- [open-never-finishes-with-many-intents](bugs/open-never-finishes-with-many-intents.md): Open never finished on an object with many intents.
- [overload-collapses-without-the-gate](bugs/overload-collapses-without-the-gate.md): An overload collapses if impatient callers are not held back.
- [parallel-expect-commits-both-win](bugs/parallel-expect-commits-both-win.md): Two commit lines with the same contents both won.
- [program-not-told-of-lost-version](bugs/program-not-told-of-lost-version.md): A running program was not told of its lost version if another process acknowledged the loss.
- [put-closed-by-rotation](bugs/put-closed-by-rotation.md): A rotation could close a plain `Put`.
- [put-pauses-as-long-as-the-outage](bugs/put-pauses-as-long-as-the-outage.md): After an overload, a `Put` paused for longer than the overload had lasted.
- [reader-cannot-acknowledge-loss](bugs/reader-cannot-acknowledge-loss.md): A read-only client could not acknowledge a loss.
- [reconcile-beside-line-swallows-later-change](bugs/reconcile-beside-line-swallows-later-change.md): After `reconcile` had shown a running line's verdict, a later change was never made.
- [reconcile-drops-running-lines-intent](bugs/reconcile-drops-running-lines-intent.md): `reconcile` dropped the intent of a line that was still running.
- [removed-state-revives-told-intent](bugs/removed-state-revives-told-intent.md): A running program wrote a settled intent back into a removed state directory.
- [renewed-copy-loses-gained-rights](bugs/renewed-copy-loses-gained-rights.md): A client stayed without the rights that the admin's copy of its profile lacked.
- [repeated-delete-says-not-found](bugs/repeated-delete-says-not-found.md): A repeated `delete` said `not_found`, though its own ID had made the deletion.
- [resolve-closes-misspelt-object](bugs/resolve-closes-misspelt-object.md): The library's Resolve gave a signed "closed" for a misspelt object.
- [rollback-cannot-be-acknowledged](bugs/rollback-cannot-be-acknowledged.md): A damaged state directory turned an accepted loss into a rollback for ever.
- [running-client-keeps-old-rights](bugs/running-client-keeps-old-rights.md): A running client kept its old rights.
- [settled-intent-swallows-next-change](bugs/settled-intent-swallows-next-change.md): After A, B, A, the second A was reported and never made.
- [shown-version-is-doubted](bugs/shown-version-is-doubted.md): A version that the new epoch had shown was later reported as possibly lost.
- [silent-connection-hides-expired-certificate](bugs/silent-connection-hides-expired-certificate.md): A silent connection hid that the client's certificate had expired.
- [snapshot-puts-stamp-back](bugs/snapshot-puts-stamp-back.md): A write replaced a newer version after `reconcile` and a rollback of its state directory.
- [time-out-claims-a-rollback](bugs/time-out-claims-a-rollback.md): A time-out said that the shard lacked a version which it had.
- [told-intent-swallows-later-change](bugs/told-intent-swallows-later-change.md): A verdict that `lookup` or an exit code had told answered a later change.
- [too-old-id-is-error-above-64k](bugs/too-old-id-is-error-above-64k.md): A too-old ID was an error for large contents.
- [typescript-conditional-writer-starves](bugs/typescript-conditional-writer-starves.md): A distant TypeScript loop of `get` and a conditional `commit` never won.
- [unborn-plan-claims-every-verdict](bugs/unborn-plan-claims-every-verdict.md): A plan dated a child's verdicts by its parent's log.
- [unborn-plan-counts-parents-entries](bugs/unborn-plan-counts-parents-entries.md): The plan for a lost child hid commits that its replicas still had.
- [unheard-rotations-close-a-commit](bugs/unheard-rotations-close-a-commit.md): Rotations that its node has missed close a client's next commit.
- [verify-accepts-removed-fields](bugs/verify-accepts-removed-fields.md): verify accepted a receipt whose fields had been moved out of it.
- [waiting-indoubt-starves-state-writer](bugs/waiting-indoubt-starves-state-writer.md): A waiting `InDoubt` kept its process's drops from the disk.
- [watch-ignores-timeout-while-behind](bugs/watch-ignores-timeout-while-behind.md): A watch that was behind ignored its time-out in an outage.
- [write-just-after-a-loss-stays-unknown](bugs/write-just-after-a-loss-stays-unknown.md): A write just after an accepted loss stays unknown.
- [write-of-another-directory-passes-reconcile](bugs/write-of-another-directory-passes-reconcile.md) (a limit): `reconcile` did not stop a running write that used another state directory.
- [zero-padded-version-is-octal](bugs/zero-padded-version-is-octal.md): A number with a leading zero was read as octal.

## `admin`

- [clients-shows-live-name-as-revoked](bugs/clients-shows-live-name-as-revoked.md): `clients` showed a name as revoked while it committed.
- [finish-upgrade-passes-old-anchor](bugs/finish-upgrade-passes-old-anchor.md): `finish-upgrade` passed an old anchor that was down, and nothing ever named it.
- [needed-follower-fills-its-disk](bugs/needed-follower-fills-its-disk.md): A follower that was needed for a moment filled its disk for good.
- [removal-finishes-with-key-in-folder](bugs/removal-finishes-with-key-in-folder.md): A removal counted as finished, though the node's folder had the root key in use.
- [revoke-waits-for-a-shard-that-is-down](bugs/revoke-waits-for-a-shard-that-is-down.md): `revoke` does not finish while any shard is down.
- [status-calls-contents-lost-too-soon](bugs/status-calls-contents-lost-too-soon.md): The status said that no peer could supply contents while it was still asking.
- [status-healthy-while-no-shard-commits](bugs/status-healthy-while-no-shard-commits.md): `status` said healthy while every shard refused commits.
- [status-passes-expired-anchors](bugs/status-passes-expired-anchors.md): `status --strict` passed while every anchor's certificate had expired.
- [waiting-split-blocks-backups](bugs/waiting-split-blocks-backups.md): A split that waited for room held up backups and `retention`.
- [write-passes-open-before-finish-upgrade](bugs/write-passes-open-before-finish-upgrade.md): Before `finish-upgrade`, a restored state directory let a write commit after `reconcile`.

## `cli`

- [audit-calls-unchecked-sound](bugs/audit-calls-unchecked-sound.md): An audit called sound what it had not checked.
- [audit-never-names-unreadable-version](bugs/audit-never-names-unreadable-version.md): `audit` waited on an unreadable version, and never named it.
- [ca-status-goes-by-old-map](bugs/ca-status-goes-by-old-map.md): `keys ca status` left out a node.
- [combine-drops-unborn-child](bugs/combine-drops-unborn-child.md): A combined backup left out a child whose split had not ended.
- [compression-leaks-by-default](bugs/compression-leaks-by-default.md): Compression and differences could give a secret away under the default settings.
- [cursor-passes-lines-in-a-pipe](bugs/cursor-passes-lines-in-a-pipe.md): `watch --cursor` into a pipe skipped lines if the consumer crashed.
- [days-wrapper-hides-bare-minutes](bugs/days-wrapper-hides-bare-minutes.md): A wrapper for durations turned off the check for months.
- [dead-spare-hides-from-site-commands](bugs/dead-spare-hides-from-site-commands.md): Status takes a lost site's dead, empty node for its replacement.
- [delete-refuses-damaged-object](bugs/delete-refuses-damaged-object.md): `delete` refused an object whose contents were damaged.
- [delete-with-id-stays-unknown](bugs/delete-with-id-stays-unknown.md): A repeated `delete --id` stayed unknown once another client had deleted the object.
- [exit-4-after-visible-drop-commits-twice](bugs/exit-4-after-visible-drop-commits-twice.md): A line whose drop could not be synced asked to be repeated, and then committed twice.
- [export-confirms-guess-at-head](bugs/export-confirms-guess-at-head.md): An export without contents let its reader test guesses at the head.
- [finish-upgrade-claims-too-much](bugs/finish-upgrade-claims-too-much.md): `finish-upgrade` claimed more than it had checked.
- [interrupted-revoke-exits-as-failed](bugs/interrupted-revoke-exits-as-failed.md): An interrupted `revoke` exited as a plain failure, though the name was revoked.
- [json-plan-hides-holes](bugs/json-plan-hides-holes.md): `accept-loss --json` showed a salvage with holes as if nothing were missing.
- [lost-contents-skip-the-strict-check](bugs/lost-contents-skip-the-strict-check.md): Once some contents were lost for good, `status --strict` read no store.
- [lost-name-counts-as-new](bugs/lost-name-counts-as-new.md): A name that a restore had lost was enrolled as a new one, and never told.
- [old-token-gives-up-returned-disk](bugs/old-token-gives-up-returned-disk.md): A token gave up a disk that had returned since its plan.
- [piped-profile-is-read-twice](bugs/piped-profile-is-read-twice.md): Commands read a piped profile twice.
- [prefix-covers-its-neighbours](bugs/prefix-covers-its-neighbours.md): A prefix without a separator still covered its neighbours.
- [refused-split-swallows-a-later-one](bugs/refused-split-swallows-a-later-one.md): After a refused `shard split`, a later one exited 0 without splitting.
- [rehearsal-shares-register](bugs/rehearsal-shares-register.md): A rehearsal's profile beside the real one shared its register.
- [restore-forgets-issued-certificates](bugs/restore-forgets-issued-certificates.md): After a restore, `keys ca rotate` refused over clients that the same admin had enrolled.
- [restore-forgets-new-ca-of-joined-appliances](bugs/restore-forgets-new-ca-of-joined-appliances.md): A restore from before a replacement of the CA shut out every joined appliance.
- [restore-ignores-topology-retention](bugs/restore-ignores-topology-retention.md): `restore` ignored the settings in its topology file.
- [restored-cluster-cannot-finish-removal](bugs/restored-cluster-cannot-finish-removal.md): A restored cluster refused the command that its status gave for an unfinished removal.
- [restored-copy-halts-original](bugs/restored-copy-halts-original.md): A restore without `--rehearsal` can halt the original cluster.
- [restored-date-is-taken-once](bugs/restored-date-is-taken-once.md): A restored cluster takes its date at its first start, and no longer at its first write.
- [returned-log-loses-last-copy](bugs/returned-log-loses-last-copy.md): A node deleted the last copy of contents from a log that was put back.
- [revert-never-ends-over-damage](bugs/revert-never-ends-over-damage.md): A revert over damaged contents asked to be run again, for ever.
- [revoke-accepts-misspelt-name](bugs/revoke-accepts-misspelt-name.md): `revoke` exits 0 for a misspelt name.
- [rollout-from-misreads-dotdot](bugs/rollout-from-misreads-dotdot.md): With `..` after a link, a rollout committed another directory's files.
- [root-shard-list-takes-register](bugs/root-shard-list-takes-register.md): Root's `shard list` took `ca.register/` from the profile's owner.
- [shown-intent-makes-two-expects-win](bugs/shown-intent-makes-two-expects-win.md): Two lines with one --expect both succeeded, if the first was told by lookup.
- [simulated-faults-destroy-every-copy](bugs/simulated-faults-destroy-every-copy.md): The simulator's faults can destroy every copy of some contents.
- [slow-dial-leaves-retention-unnoted](bugs/slow-dial-leaves-retention-unnoted.md): After a slow dial, `retention` did not note its change.
- [status-takes-slowness-for-failure](bugs/status-takes-slowness-for-failure.md): If every disk is very slow, `status` doubted working shards and links.
- [typescript-dead-calls-clog-the-uplink](bugs/typescript-dead-calls-clog-the-uplink.md): The TypeScript client uploaded every commit that had timed out.
- [typescript-verify-accepts-removed-digest](bugs/typescript-verify-accepts-removed-digest.md): The TypeScript `verify` took a reused verdict that named no rejected contents.
- [unwritable-state-swallows-later-change](bugs/unwritable-state-swallows-later-change.md): With a read-only state directory, a later change was reported and never made.
- [unwritten-register-goes-unsaid](bugs/unwritten-register-goes-unsaid.md): Commands said nothing when they could not write `ca.register/`.

## `client/agent`

- [adopted-file-is-no-way-back](bugs/adopted-file-is-no-way-back.md): If the first version equalled the file, the agent could not go back from the next one.
- [agent-copies-contents-to-its-state](bugs/agent-copies-contents-to-its-state.md): The agent copied the file's contents to its state directory, which may be less well protected.
- [agent-deletes-its-own-key](bugs/agent-deletes-its-own-key.md): An agent with --dir deleted its own private key.
- [agent-dotdot-keeps-another-file](bugs/agent-dotdot-keeps-another-file.md): With `..` after a link, the agent kept another file, and reported it as applied.
- [agent-final-change-with-old-date-is-reverted](bugs/agent-final-change-with-old-date-is-reverted.md): A final change could be reverted if its date was not the latest.
- [agent-follows-a-link-to-a-backup](bugs/agent-follows-a-link-to-a-backup.md): `agent --dir` emptied the directory that a new link led to.
- [agent-forgets-record-after-link-change](bugs/agent-forgets-record-after-link-change.md): After a link on its path changed, the agent lost its record and its lock.
- [agent-goes-back-past-applied-version](bugs/agent-goes-back-past-applied-version.md): A version that failed soon after another took the agent back by two.
- [agent-hook-loops-on-moved-file](bugs/agent-hook-loops-on-moved-file.md): A hook that moved its file aside and back ran for ever.
- [agent-ignores-trust-variable](bugs/agent-ignores-trust-variable.md): The agent ignored LEDGERLOCK_TRUST.
- [agent-inside-kept-directory-fights-for-ever](bugs/agent-inside-kept-directory-fights-for-ever.md): An agent whose file lay in another agent's directory fought it for ever.
- [agent-misses-edit-in-place](bugs/agent-misses-edit-in-place.md): The agent missed an edit that kept its file's size and time.
- [agent-no-file-while-head-fails-check](bugs/agent-no-file-while-head-fails-check.md): A canary that restarted while the head failed its check never got its last good version back.
- [agent-no-put-back-during-check](bugs/agent-no-put-back-during-check.md): While a check ran, the agent left a deleted file so.
- [agent-no-put-back-while-hook-fails](bugs/agent-no-put-back-while-hook-fails.md): While its hook was failing, the agent left a deleted file so for minutes.
- [agent-record-bit-stops-updates](bugs/agent-record-bit-stops-updates.md): One flipped bit in the agent's record stopped its updates for good.
- [agent-rewinds-file-after-state-restore](bugs/agent-rewinds-file-after-state-restore.md): After its state was restored, the agent put an older version into the file.
- [agent-wont-start-on-dangling-link](bugs/agent-wont-start-on-dangling-link.md): The agent would not start on a link whose target was missing.
- [any-writer-reaches-a-plans-root](bugs/any-writer-reaches-a-plans-root.md): Any writer that knows a rollout's ID can take it before it has a plan, and learn its prefix afterwards.
- [approved-revert-of-final-waits-for-window](bugs/approved-revert-of-final-waits-for-window.md): The approved revert of a final change waited for the window.
- [check-as-the-service-cannot-read-its-copy](bugs/check-as-the-service-cannot-read-its-copy.md): A check that ran as the service's user could not read its copy.
- [check-cannot-find-includes](bugs/check-cannot-find-includes.md): The check judges a file away from its neighbours.
- [check-misses-include-above](bugs/check-misses-include-above.md): --check passed a bad version if a wildcard include lay above the file's directory.
- [check-misses-neighbours](bugs/check-misses-neighbours.md): --check passed a bad version if its copy of the directory was cut short.
- [chrooted-process-hides-mount](bugs/chrooted-process-hides-mount.md): A chrooted process hid a container's mount of the former directory.
- [clean-restarts-reject-good-version](bugs/clean-restarts-reject-good-version.md): Three restarts rejected a good version, with the link up all the time.
- [container-is-left-an-empty-directory](bugs/container-is-left-an-empty-directory.md): A container that mounted the kept directory was left with no files, and the agent reported applied.
- [copied-snapshot-loses-factory-directory](bugs/copied-snapshot-loses-factory-directory.md): After a restore by copying, going back kept the bad version and deleted the factory's directory.
- [cut-off-agent-goes-back-to-lost-version](bugs/cut-off-agent-goes-back-to-lost-version.md) (a limit): An agent that is cut off can go back to a version that the cluster has lost meanwhile.
- [cut-off-agent-installs-reverted-change](bugs/cut-off-agent-installs-reverted-change.md): An appliance that was cut off installed a scheduled change that had been reverted.
- [departed-clone-speaks-for-appliance](bugs/departed-clone-speaks-for-appliance.md): A clone that had left still spoke for a held appliance.
- [dir-agent-needs-a-shell](bugs/dir-agent-needs-a-shell.md): An agent with --dir and no command rejected every version where there was no shell.
- [edit-becomes-good-after-full-disk](bugs/edit-becomes-good-after-full-disk.md): After going back on a full disk, the agent could take an edit for the good contents.
- [edits-stay-after-first-version-fails](bugs/edits-stay-after-first-version-fails.md): After a first version had failed, edits stayed, even after `local release`.
- [failed-change-after-outage-goes-back-two](bugs/failed-change-after-outage-goes-back-two.md): A change that fails just after an outage takes the agent back two versions.
- [failed-hook-after-hold-goes-back-to-snapshot](bugs/failed-hook-after-hold-goes-back-to-snapshot.md): A failed hook after a release went back to a snapshot's version.
- [file-of-deleted-object-is-not-put-back](bugs/file-of-deleted-object-is-not-put-back.md): A file that was lost while the agent was down stayed missing if the head was a deletion.
- [first-bundle-opens-closed-file](bugs/first-bundle-opens-closed-file.md): A first bundle opened up a file that the appliance had kept closed.
- [first-bundle-refuses-stated-default-mode](bugs/first-bundle-refuses-stated-default-mode.md) (open): A first bundle can't open up a file with 0644 or 0755, even if the modes file says so.
- [first-narrow-run-says-moved](bugs/first-narrow-run-says-moved.md): `--create` under a narrow prefix could never make a deleted object again.
- [first-version-destroys-what-it-cannot-restore](bugs/first-version-destroys-what-it-cannot-restore.md): The first version destroyed a directory that the agent could not put back.
- [freeze-rejects-good-version](bugs/freeze-rejects-good-version.md): A frozen appliance rejects a good version for its link.
- [full-btrfs-stops-going-back](bugs/full-btrfs-stops-going-back.md): On a full btrfs the agent could not go back.
- [full-disk-forgets-rejection](bugs/full-disk-forgets-rejection.md): A version that was rejected on a full disk was installed again after a restart.
- [full-disk-keeps-rejected-tree](bugs/full-disk-keeps-rejected-tree.md): After going back on a full disk, the agent kept the rejected directory for good.
- [full-disk-strands-appliance](bugs/full-disk-strands-appliance.md): A version that filled the disk was never taken back.
- [full-shard-hides-failed-canary](bugs/full-shard-hides-failed-canary.md): An agent whose report hung still vouched for the old one.
- [going-back-reopens-directory](bugs/going-back-reopens-directory.md): Going back opened up a directory that had been closed during the trial.
- [head-stays-held-back-after-going-back](bugs/head-stays-held-back-after-going-back.md): After going back from a lost version, the agent did not take the surviving head.
- [hold-erases-a-failure](bugs/hold-erases-a-failure.md): A hold erased a canary's failure, and its rollout went on.
- [hold-hides-canary-that-crashed](bugs/hold-hides-canary-that-crashed.md): A hold hid a change that had crashed its canary.
- [hold-hides-canary-that-went-back](bugs/hold-hides-canary-that-went-back.md): A hold hid a canary that had gone back.
- [hold-loses-an-edit-outside-linux](bugs/hold-loses-an-edit-outside-linux.md): Outside Linux, the agent could overwrite an edit that followed `local hold`.
- [hold-loses-an-edit](bugs/hold-loses-an-edit.md): The agent overwrote a file that had just been held.
- [hold-of-file-in-directory-holds-nothing](bugs/hold-of-file-in-directory-holds-nothing.md): local hold on a file within a kept directory held nothing.
- [hook-outlives-agent-killed-at-its-start](bugs/hook-outlives-agent-killed-at-its-start.md): A hook outlived an agent that was killed just as it began.
- [hook-unkillable](bugs/hook-unkillable.md): A hung hook that the agent could not kill stopped it without a word.
- [image-directory-on-overlay-is-never-replaced](bugs/image-directory-on-overlay-is-never-replaced.md): On an overlay, the agent started on the image's directory, and could never replace it.
- [large-log-fails-every-check](bugs/large-log-fails-every-check.md): A log of over 16 MiB beside the file failed every check.
- [late-cut-strands-appliance](bugs/late-cut-strands-appliance.md) (a limit): A change that cuts the link late strands its appliance, despite `--confirm-within`.
- [lost-state-ends-keeping-until-window](bugs/lost-state-ends-keeping-until-window.md): After its state was lost, an agent with --when stopped keeping its file.
- [lost-state-forgets-final-fix](bugs/lost-state-forgets-final-fix.md): An agent whose state was lost or damaged installed an approval from before a final fix.
- [lost-version-stays-scheduled](bugs/lost-version-stays-scheduled.md): A report said scheduled for good, for a version that a restore had lost.
- [missing-file-stays-missing-after-loss](bugs/missing-file-stays-missing-after-loss.md): After a loss, an appliance had no file, and `fleet status` called it current.
- [neighbours-mirror-replaces-own-record](bugs/neighbours-mirror-replaces-own-record.md): A directory that was copied from another appliance replaced the agent's record.
- [new-agent-exits-for-a-certificate](bugs/new-agent-exits-for-a-certificate.md): A new agent exited for good if it met a captive portal, or if its profile had expired.
- [new-appliance-forgets-policy](bugs/new-appliance-forgets-policy.md): An appliance with no version yet forgot the newest policy at a restart.
- [old-agent-installs-rejected-version](bugs/old-agent-installs-rejected-version.md): An agent of release 0.3 installs a version that a later agent has rejected.
- [other-agents-check-rejects-good-version](bugs/other-agents-check-rejects-good-version.md): One agent's check made another reject a good version.
- [other-teams-policy-locks-agent](bugs/other-teams-policy-locks-agent.md): Another team's approved change made an agent refuse all of its own team's.
- [outage-rejects-good-version](bugs/outage-rejects-good-version.md): An outage that ends just after the agent has gone back gets a good version rejected.
- [outage-undoes-applied-version-for-good](bugs/outage-undoes-applied-version-for-good.md): An outage undid an applied version for good if the head had failed.
- [policy-with-same-number-removes-nobody](bugs/policy-with-same-number-removes-nobody.md): A second policy with the same number was applied, and removed nobody.
- [recovery-folder-stops-the-service](bugs/recovery-folder-stops-the-service.md): The agent's recovery folder keeps a service from starting.
- [release-after-restart-keeps-the-edit](bugs/release-after-restart-keeps-the-edit.md): After a restart under a hold, `local release` left the edit in place.
- [release-reinstalls-superseded-version](bugs/release-reinstalls-superseded-version.md): A release installed the version that had cut the link again, though its fix was the head.
- [release-rejects-good-version](bugs/release-rejects-good-version.md): A link that was mended during a hold got a good version rejected.
- [release-skips-hook-after-undone-edit](bugs/release-skips-hook-after-undone-edit.md): local release ran no hook if the edit was undone by hand.
- [released-appliance-stays-held](bugs/released-appliance-stays-held.md): A released appliance that the change took down still counted as held.
- [renamed-object-forgets-floor](bugs/renamed-object-forgets-floor.md): An agent that was given another object forgot a final fix.
- [repair-during-check-passes-bad-version](bugs/repair-during-check-passes-bad-version.md): A repair during a check made the check judge the old files.
- [repair-in-last-test-strands-appliance](bugs/repair-in-last-test-strands-appliance.md): A repair before the last test of the link made a bad version good.
- [repair-under-hold-makes-bad-version-good](bugs/repair-under-hold-makes-bad-version-good.md): A repair under a hold made the bad version the last good one.
- [restart-confirms-change-early](bugs/restart-confirms-change-early.md): An agent that restarted just after its hook confirmed a change that cut it off.
- [restart-forgets-doubt-about-good-version](bugs/restart-forgets-doubt-about-good-version.md): After a restart, the agent went back to a version that the cluster had said may be lost.
- [restored-appliance-shows-wrong-version](bugs/restored-appliance-shows-wrong-version.md): `fleet status` named a version that a restored appliance no longer had.
- [restored-file-makes-agent-drop-final-fix](bugs/restored-file-makes-agent-drop-final-fix.md): After the file's directory was restored, the agent gave up a final fix.
- [restored-state-puts-old-version-over-held-file](bugs/restored-state-puts-old-version-over-held-file.md): A release wrote an old version after the state directory had been restored.
- [restored-state-rewinds-file-outside-window](bugs/restored-state-rewinds-file-outside-window.md): After its state was restored, an agent with --when wrote an old version over the head.
- [restored-trial-undoes-later-versions](bugs/restored-trial-undoes-later-versions.md): A record from a snapshot made an agent go back too far.
- [revert-on-full-disk-ends-going-back](bugs/revert-on-full-disk-ends-going-back.md): Reverting a change that had filled the disk left the appliance on that change.
- [reverted-change-skips-new-window](bugs/reverted-change-skips-new-window.md): A change that was reverted before the agent had --when skipped its window the second time.
- [reverted-fourth-version-is-installed](bugs/reverted-fourth-version-is-installed.md): The fourth version in a row was installed though it had been reverted.
- [reverted-version-is-installed-after-its-check](bugs/reverted-version-is-installed-after-its-check.md): A version that was reverted during its check was installed all the same.
- [reverted-version-returns](bugs/reverted-version-returns.md): The agent tries a reverted version again if a later one fails.
- [root-agent-check-blocks-user](bugs/root-agent-check-blocks-user.md): Root's agent, ended during a check, kept the user's agent from installing anything.
- [roots-hold-locks-agent-out](bugs/roots-hold-locks-agent-out.md): A hold by root shut another user's agent out of its recovery folder.
- [status-shows-wrong-applied-version](bugs/status-shows-wrong-applied-version.md): `fleet status` gave an earlier applied version, or none.
- [taken-back-version-passes-wave](bugs/taken-back-version-passes-wave.md): A version that the agent had taken back still counted as applied.
- [torn-mirror-passes-without-checksum](bugs/torn-mirror-passes-without-checksum.md): The agent took a torn mirror for a record with no checksum.
- [trust-added-ignores-heads-policy](bugs/trust-added-ignores-heads-policy.md): An agent that was given --trust did not read the policy of the version that it ran.
- [two-agents-share-a-file](bugs/two-agents-share-a-file.md): Two agents with different state directories could keep one file.
- [uninstalled-lost-version-blocks-head](bugs/uninstalled-lost-version-blocks-head.md): After the loss of a version that its file never had, the agent refused the surviving head.
- [unreadable-neighbour-passes-bad-version](bugs/unreadable-neighbour-passes-bad-version.md): A check under sudo passed a bad version if the agent could not read an included file.
- [unwritable-report-hides-failure](bugs/unwritable-report-hides-failure.md): An agent that could not write its report still vouched for it.
- [upgraded-agent-keeps-envelope](bugs/upgraded-agent-keeps-envelope.md): An upgraded agent kept an envelope that release 0.5 had written to its file.
- [waves-pass-version-on-trial](bugs/waves-pass-version-on-trial.md): Waves pass a version that is still on trial.
- [waves-stuck-after-canary-replaced](bugs/waves-stuck-after-canary-replaced.md): A rollout could never go on once its only canary had skipped to a hotfix.

## `client/envelope`

- [secrets-are-packed-for-everyone](bugs/secrets-are-packed-for-everyone.md): Packing gave some secrets a mode that everyone can read.

## `client/fleet`

- [abort-by-regional-profile-says-aborted](bugs/abort-by-regional-profile-says-aborted.md): A regional profile's abort said "aborted" for the whole prefix.
- [abort-refused-over-quota](bugs/abort-refused-over-quota.md): A rollout that ran into its quota could be neither aborted nor reverted by its author.
- [abort-refused-when-short-of-space](bugs/abort-refused-when-short-of-space.md): A rollout that had filled the disks could not be aborted.
- [abort-takes-silence-for-no-rollout](bugs/abort-takes-silence-for-no-rollout.md): An abort that got no answer said that there was no such rollout.
- [abort-trails-a-running-rollout](bugs/abort-trails-a-running-rollout.md): An abort never caught a rollout that ran at full speed.
- [aborted-revert-commits](bugs/aborted-revert-commits.md): A revert that was aborted just after it began still committed.
- [absent-appliance-current-after-loss](bugs/absent-appliance-current-after-loss.md): After a loss, an appliance that was out of touch was shown as current.
- [agent-installs-lost-version](bugs/agent-installs-lost-version.md): The agent installed a version that it had just reported as lost.
- [agent-report-stays-lost](bugs/agent-report-stays-lost.md): A running agent never repeated a report that a loss took.
- [another-names-report-counts](bugs/another-names-report-counts.md): A report that another name wrote was shown as the appliance's own.
- [approval-review-calls-empty-file-unchanged](bugs/approval-review-calls-empty-file-unchanged.md): A review said that a change which empties a file left it the same.
- [canary-run-sets-the-plans-waves](bugs/canary-run-sets-the-plans-waves.md): The waves of a run of canaries became the plan's.
- [changed-object-counts-as-unchanged](bugs/changed-object-counts-as-unchanged.md): An object that had changed since the plan counted as unchanged.
- [chosen-canaries-skip-the-gate](bugs/chosen-canaries-skip-the-gate.md): Waves went on to the whole fleet after chosen canaries had all gone down.
- [clone-erases-a-failure](bugs/clone-erases-a-failure.md): A clone's success replaced a canary's failure.
- [create-in-second-run-says-moved](bugs/create-in-second-run-says-moved.md): A second run called an untouched, deleted object "moved".
- [deletion-passes-for-a-reverts](bugs/deletion-passes-for-a-reverts.md): A plain deletion under a rollout's ID can pass for a revert's.
- [doubtful-heads-stop-rollouts](bugs/doubtful-heads-stop-rollouts.md): Doubtful heads stopped rollouts, and agents' reports, for good.
- [dry-run-counts-too-old-as-to-commit](bugs/dry-run-counts-too-old-as-to-commit.md): A dry run said "6 to commit" for an ID that could never commit.
- [first-release-rollout-hotfix-overwritten](bugs/first-release-rollout-hotfix-overwritten.md): A rollout that the first release began elsewhere could overwrite a hotfix.
- [fleet-status-omits-waiting-appliance](bugs/fleet-status-omits-waiting-appliance.md): `fleet status` omitted an appliance that had no version yet.
- [follower-reports-for-an-appliance](bugs/follower-reports-for-an-appliance.md): A client that might only follow the fleet could report for any appliance.
- [gate-misses-other-runs-and-losses](bugs/gate-misses-other-runs-and-losses.md): A run in waves went on past another run's failures, and past a loss.
- [later-run-overwrites-unasked](bugs/later-run-overwrites-unasked.md): A run without `--overwrite` replaces hotfixes.
- [later-versions-erase-a-failure](bugs/later-versions-erase-a-failure.md): Eight later versions erased a canary's failure.
- [later-wave-overwrites-hotfix](bugs/later-wave-overwrites-hotfix.md): A later wave overwrote a hotfix in another directory.
- [loss-forgets-mark-of-waves](bugs/loss-forgets-mark-of-waves.md): A loss could let a run without waves pass failed canaries.
- [lost-marker-makes-a-report-a-target](bugs/lost-marker-makes-a-report-a-target.md): After a loss, a rollout wrote its contents over the reports of appliances that were off.
- [lost-report-brings-back-applied](bugs/lost-report-brings-back-applied.md): A loss of a report's shard made a failed appliance look current.
- [lost-version-shown-as-current](bugs/lost-version-shown-as-current.md): An appliance with a lost version was shown as current.
- [lost-wave-record-excuses-appliance](bugs/lost-wave-record-excuses-appliance.md): A lost record of a wave excused an appliance that had returned.
- [marker-lost-with-shard](bugs/marker-lost-with-shard.md): After one shard's loss, a rollout overwrote agents' reports.
- [old-rollout-commits-after-its-abort](bugs/old-rollout-commits-after-its-abort.md): During an upgrade, an ID committed after its abort had exited 0.
- [old-run-of-fast-id-overwrites-hotfix](bugs/old-run-of-fast-id-overwrites-hotfix.md): A rollout that an earlier release began with an ID from a fast clock could overwrite a hotfix.
- [operator-is-told-committed](bugs/operator-is-told-committed.md): An operator was told that a rollout had committed where its ID had other contents.
- [overload-misses-callers-without-deadline](bugs/overload-misses-callers-without-deadline.md): An overload does not hold back callers that give up without stating a deadline.
- [piped-commit-passes-reconcile](bugs/piped-commit-passes-reconcile.md): A `commit` that still read its input passed `reconcile`.
- [planner-cannot-abort-lost-plan](bugs/planner-cannot-abort-lost-plan.md): The state directory that made a lost plan can't abort it.
- [rate-ignored-in-waves](bugs/rate-ignored-in-waves.md): `--rate` was not kept in waves.
- [regional-abort-misses-new-objects](bugs/regional-abort-misses-new-objects.md): A regional abort does not stop a wider run that is creating objects there.
- [regional-from-passes-failed-canary](bugs/regional-from-passes-failed-canary.md): A regional run with `--from` went past a failed canary.
- [regional-from-says-reused](bugs/regional-from-says-reused.md): A regional run with `--from` called the same contents reused.
- [regional-rerun-skips-wider-waves](bugs/regional-rerun-skips-wider-waves.md): A region that had begun a rollout went past the admin's failed canary.
- [regional-revert-skips-deletion](bugs/regional-revert-skips-deletion.md): A regional revert of a revert skipped a deleted object.
- [regional-revert-undeletes](bugs/regional-revert-undeletes.md): A regional revert brought back an object that no rollout had deleted.
- [regional-run-commits-after-abort](bugs/regional-run-commits-after-abort.md): A regional profile's run committed after the admin's abort.
- [regional-run-overwrites-hotfix-after-loss](bugs/regional-run-overwrites-hotfix-after-loss.md): After an accepted loss, a regional run overwrote a hotfix.
- [regional-wave-overwrites-hotfix](bugs/regional-wave-overwrites-hotfix.md): A regional profile's run overwrote a hotfix that the rollout's record knew of.
- [released-rollout-hotfix-overwritten](bugs/released-rollout-hotfix-overwritten.md): A rollout that the second release began elsewhere can overwrite a hotfix.
- [repeat-of-reverted-rollout-says-committed](bugs/repeat-of-reverted-rollout-says-committed.md): Repeating a reverted rollout said that it had committed, and exited 0.
- [repeated-plan-drops-its-waves](bugs/repeated-plan-drops-its-waves.md): A repeated plan confirmed waves that it dropped.
- [repeated-revert-starts-over-at-its-rate](bugs/repeated-revert-starts-over-at-its-rate.md): A repeated revert spent its rate on objects that were done.
- [returned-appliance-stays-off](bugs/returned-appliance-stays-off.md): An appliance that returned and was cut off still counted as off.
- [revert-deletes-a-recreated-object](bugs/revert-deletes-a-recreated-object.md): A revert deleted an object that its rollout had made again.
- [revert-leaves-a-canary-of-its-rollout](bugs/revert-leaves-a-canary-of-its-rollout.md): A revert left a version that its rollout had counted as its own.
- [revert-says-replaced-version-stays](bugs/revert-says-replaced-version-stays.md): A repeated revert said that the rollout's version stayed, after it had been replaced.
- [revert-skips-region-and-exits-0](bugs/revert-skips-region-and-exits-0.md): A revert exited 0, and left a region on the rollout's version.
- [revert-that-undid-nothing-succeeds](bugs/revert-that-undid-nothing-succeeds.md): A revert that had undone nothing exited 0.
- [rollout-from-overwrites-hotfix](bugs/rollout-from-overwrites-hotfix.md): `rollout --from` overwrote a hotfix without a word.
- [rollout-id-takes-two-contents](bugs/rollout-id-takes-two-contents.md): A rollout committed an edited file in its next region.
- [rollouts-listed-out-of-order](bugs/rollouts-listed-out-of-order.md): After a restore, the rollouts were listed in a random order.
- [rollouts-overlook-lost-versions](bugs/rollouts-overlook-lost-versions.md): After a loss, a revert and a rollout succeeded while appliances kept the lost version.
- [show-hides-a-runs-waves](bugs/show-hides-a-runs-waves.md): `rollouts show` gave the plan's waves, though a run had overridden them.
- [show-omits-hotfixes](bugs/show-omits-hotfixes.md): `rollouts show` omits the objects that a rollout leaves alone as hotfixes.
- [small-wave-crawls-over-moved-objects](bugs/small-wave-crawls-over-moved-objects.md): A small first wave closed moved objects three at a time.
- [stopped-rollout-rerun-without-waves](bugs/stopped-rollout-rerun-without-waves.md): A stopped rollout went to the whole fleet when it was run again without waves.
- [two-losses-overwrite-hotfix](bugs/two-losses-overwrite-hotfix.md): After two losses in a row, a rollout overwrote a hotfix.
- [uncorrected-clock-overwrites-hotfix](bugs/uncorrected-clock-overwrites-hotfix.md): A clock that a node can't correct lets a rollout overwrite a hotfix.
- [unknown-contact-counts-as-off](bugs/unknown-contact-counts-as-off.md): A wave excused an appliance that may have returned and been cut off.
- [unstored-revert-outlives-its-abort](bugs/unstored-revert-outlives-its-abort.md): A revert went on committing after its abort had exited 0.
- [unused-plan-pages-stay](bugs/unused-plan-pages-stay.md): The pages of a plan that never got its root stayed for ever.
- [watch-forgets-earlier-waves](bugs/watch-forgets-earlier-waves.md): A watch passed, though all of an earlier wave had died.
- [wave-gives-up-during-earlier-trial](bugs/wave-gives-up-during-earlier-trial.md): A wave gives up on an agent that is still confirming the version before.
- [wave-keeps-a-wrong-reading](bugs/wave-keeps-a-wrong-reading.md): A wave missed a failure behind a reused version number, or in a damaged report.
- [waves-pass-agent-on-lost-version](bugs/waves-pass-agent-on-lost-version.md): Waves did not wait for a second agent whose report named a lost version.
- [waves-pass-agent-without-first-report](bugs/waves-pass-agent-without-first-report.md): Waves passed a failing agent that had yet to make its first report.
- [waves-pass-failing-second-agent](bugs/waves-pass-failing-second-agent.md): A wave passed a failing appliance that shared its object with another.
- [waves-pass-lost-canary](bugs/waves-pass-lost-canary.md): A stopped rollout went on once a loss had taken its failed canary.
- [waves-pass-silent-canaries-after-hotfix](bugs/waves-pass-silent-canaries-after-hotfix.md): A stopped rollout went on past silent canaries once they had a hotfix.

## `client/gateway`

- [busy-gateway-refuses-reconciled-object](bugs/busy-gateway-refuses-reconciled-object.md): A gateway at its limit of connections refused a reconciled object for good.
- [gateway-chunked-writes-block-reads](bugs/gateway-chunked-writes-block-reads.md): Small chunked writes used up the gateway's room.
- [gateway-lost-race-is-409](bugs/gateway-lost-race-is-409.md): The gateway answered a lost If-Match race with 409.
- [gateway-port-can-be-taken](bugs/gateway-port-can-be-taken.md): A local user can take a stopped gateway's port.
- [gateway-reads-hold-unbounded-memory](bugs/gateway-reads-hold-unbounded-memory.md): Reads were not counted against the gateway's 64 MiB.
- [gateway-says-404-for-misspelt-resolve](bugs/gateway-says-404-for-misspelt-resolve.md): The gateway answered a resolve on a misspelt object with 404.
- [gateway-waiting-write-gets-400](bugs/gateway-waiting-write-gets-400.md): A write that waited for the gateway's 64 MiB was refused as invalid.
- [gateway-write-waits-out-reconcile](bugs/gateway-write-waits-out-reconcile.md): A write that waited in the gateway's socket committed after `reconcile`.
- [restore-erases-reconciles-mark](bugs/restore-erases-reconciles-mark.md): A restore of the state directory right after `reconcile` frees a paused gateway's write.

## `client/intent`

- [confirmed-acknowledgement-is-not-stored](bugs/confirmed-acknowledgement-is-not-stored.md): `AcknowledgeLoss` returned before its acknowledgement was stored.
- [damaged-drop-swallows-later-change](bugs/damaged-drop-swallows-later-change.md): A flipped bit in the state directory revived an intent that had been told.
- [damaged-header-commits-twice](bugs/damaged-header-commits-twice.md): One bit in the state directory's header made a repeated line commit twice.
- [damaged-intent-commits-twice](bugs/damaged-intent-commits-twice.md): A flipped bit in an intent made a repeated line commit twice.
- [damaged-label-swallows-later-change](bugs/damaged-label-swallows-later-change.md): A flipped bit in a label, or in a drop that was set aside, revived an intent.
- [failed-drop-beside-waiting-line-both-win](bugs/failed-drop-beside-waiting-line-both-win.md): Two lines with one --expect both succeeded if the first could not drop its intent.
- [failed-save-fills-disk-for-good](bugs/failed-save-fills-disk-for-good.md): A client filled a small disk with its own garbage.
- [full-disk-cuts-mark-and-proofs](bugs/full-disk-cuts-mark-and-proofs.md): On a full disk, a client cut its marks and newest proofs off its log.
- [full-disk-first-read-fails](bugs/full-disk-first-read-fails.md): On a full disk, reads failed if the state directory did not exist.
- [hint-stops-counting-under-one-leader](bugs/hint-stops-counting-under-one-leader.md): A write passed another directory's `Open`, though the same leader had answered it before.
- [id-file-loop-ends-in-outage](bugs/id-file-loop-ends-in-outage.md): The loop with an ID file gave up if it began in an outage.
- [intent-limit-blocks-its-own-retries](bugs/intent-limit-blocks-its-own-retries.md): At the limit of intents, their own retries were refused.
- [line-takes-intent-of-line-with-id](bugs/line-takes-intent-of-line-with-id.md): A line took the intent of another that had its own ID.
- [lost-directory-hides-open](bugs/lost-directory-hides-open.md): A write replaced a newer version after an `Open` that its state directory had lost.
- [old-release-rewrite-makes-two-lines-win](bugs/old-release-rewrite-makes-two-lines-win.md): Two lines both won after the second release had rewritten their log.
- [pipeline-cancel-is-quadratic](bugs/pipeline-cancel-is-quadratic.md): A large pipeline took seconds to notice that its context had ended.
- [pipeline-reads-hold-gigabytes](bugs/pipeline-reads-hold-gigabytes.md): A pipeline's reads held gigabytes, whatever its limit on bytes.
- [program-open-makes-repeat-commit-twice](bugs/program-open-makes-repeat-commit-twice.md): A repeated line committed twice after a program had opened the object.
- [reads-fail-on-full-shared-state](bugs/reads-fail-on-full-shared-state.md): A read failed while another process's write found the state directory full.
- [reconcile-takes-old-programs-cursor](bugs/reconcile-takes-old-programs-cursor.md): `reconcile` skipped the versions that a gateway of release 0.3 had committed.
- [removed-state-directory-stops-writes](bugs/removed-state-directory-stops-writes.md): A client whose state directory was removed never wrote again.
- [repeat-uploads-a-committed-write](bugs/repeat-uploads-a-committed-write.md): On a thin line, a gateway with many large writes under way confirmed none.
- [resolve-scans-every-head](bugs/resolve-scans-every-head.md): Each Resolve searched all heads while it held the state directory.
- [restored-state-revives-told-intent](bugs/restored-state-revives-told-intent.md): A restored state directory revives an intent that has been told.
- [root-command-locks-program-out](bugs/root-command-locks-program-out.md): A command that ran as root took a program's state directory away.
- [shared-name-is-told-once](bugs/shared-name-is-told-once.md): Machines that shared a certificate were told of a loss only once between them.
- [shared-state-hides-loss](bugs/shared-state-hides-loss.md): A process that shared the state directory erased the proof of a lost version.
- [shared-state-hides-rollback](bugs/shared-state-hides-rollback.md): A process that shares the state directory can erase the proof of an unnoticed rollback.
- [shell-loop-starves](bugs/shell-loop-starves.md) (open): A distant shell loop of `get` and `commit --expect` never won.
- [state-log-is-read-whole](bugs/state-log-is-read-whole.md): The state directory's log grew to 12 times its state, and every process read all of it into memory.
- [status-forgets-the-moved-nodes](bugs/status-forgets-the-moved-nodes.md): An admin lost the cluster during a move of one node at a time.
- [suspended-rollout-blocks-its-revert](bugs/suspended-rollout-blocks-its-revert.md): A suspended rollout blocked its own revert.
- [typescript-one-name-acknowledges-for-another](bugs/typescript-one-name-acknowledges-for-another.md): In a shared TypeScript state directory, one name acknowledged a loss for another.
- [unwritten-mark-swallows-later-change](bugs/unwritten-mark-swallows-later-change.md): A mark that could not be written let an intent swallow a later change.
- [verify-accepts-edited-outcome](bugs/verify-accepts-edited-outcome.md): `verify --contents` accepted a commit that was edited to `reused`, and refused a sound closure.
- [watcher-stops-saving-proofs](bugs/watcher-stops-saving-proofs.md): After one write met another's lock, a watcher never saved its proofs again.
- [write-passes-open-with-repeated-token](bugs/write-passes-open-with-repeated-token.md): A running write took a later `Open` for one that had failed, and replaced a newer version.
- [write-passes-reconciles-fence](bugs/write-passes-reconciles-fence.md): A write that was still running committed after `reconcile` had said that none could.
- [write-passes-stand-ins-open](bugs/write-passes-stand-ins-open.md): A running write committed after `reconcile`, if a stand-in directory had taken the `Open`.

## `client/link`

- [admin-stays-on-cut-off-node](bugs/admin-stays-on-cut-off-node.md): Admin commands stayed on a node that was cut off.
- [burst-wedges-state-disk](bugs/burst-wedges-state-disk.md): One burst on a small state disk stopped a client's writes until it was restarted.
- [bursty-upload-loses-its-connection](bugs/bursty-upload-loses-its-connection.md): An upload that arrived in bursts lost its connection.
- [busy-object-never-recovers](bugs/busy-object-never-recovers.md): After one short stall, a busy object never committed again.
- [ca-replaced-by-old-list-of-machines](bugs/ca-replaced-by-old-list-of-machines.md): `keys ca rotate` could make a CA that left out a new node.
- [client-returns-to-useless-node](bugs/client-returns-to-useless-node.md): A client kept coming back to a node that could not serve.
- [commands-miss-new-nodes-and-renewals](bugs/commands-miss-new-nodes-and-renewals.md): An appliance that only ran commands missed new nodes and renewals, and was locked out.
- [concurrent-slow-puts-starve](bugs/concurrent-slow-puts-starve.md): Several Puts that share a slow link starve.
- [crowd-keeps-network-full](bugs/crowd-keeps-network-full.md): A crowd that needs seconds of a narrow network keeps it full.
- [dead-calls-clog-the-uplink](bugs/dead-calls-clog-the-uplink.md): Calls that had timed out were still uploaded.
- [emergency-rotation-costs-every-client-a-handshake](bugs/emergency-rotation-costs-every-client-a-handshake.md) (open): An emergency rotation costs every client a handshake.
- [fallback-waits-for-tcp](bugs/fallback-waits-for-tcp.md): A client that has gone over to TLS waits for TCP, although UDP passes again.
- [fetching-node-ends-watches](bugs/fetching-node-ends-watches.md): A node that waited for `restore --fetch` ended every watch and call that reached it.
- [idle-client-leaves-blocked-udp-late](bugs/idle-client-leaves-blocked-udp-late.md) (open): An idle client of a fleet of over 200 takes about 4 s to leave UDP that has just been blocked.
- [idle-client-stranded](bugs/idle-client-stranded.md): An idle client loses the cluster after its node vanishes.
- [large-commit-waits-on-dead-connection](bugs/large-commit-waits-on-dead-connection.md): A large commit waits long on a dead connection.
- [long-cut-heals-slowly](bugs/long-cut-heals-slowly.md): After a cut of over 125 s, callers in doubt wait up to 8 s for their verdicts.
- [lossy-link-is-taken-for-a-full-network](bugs/lossy-link-is-taken-for-a-full-network.md): A client on a lossy link takes that for a full network.
- [lost-parts-cause-no-fallback](bugs/lost-parts-cause-no-fallback.md): A path that passes probes and drops parts keeps its client on datagrams.
- [many-updates-collapse](bugs/many-updates-collapse.md): Many `Update`s of one client on one object fall to a few commits a second.
- [move-strands-idle-clients](bugs/move-strands-idle-clients.md): Moving the nodes one at a time strands a running client that is idle.
- [overdue-write-probes-without-a-ticket](bugs/overdue-write-probes-without-a-ticket.md): An overdue write at the gate crashed a client whose ticket had gone.
- [overload-falls-short-of-peak](bugs/overload-falls-short-of-peak.md) (open): A fleet's overload serves about two thirds of the peak.
- [overloaded-fleet-collapses](bugs/overloaded-fleet-collapses.md): A fleet that overloads its nodes makes the overload worse.
- [prepare-seals-under-retired-key](bugs/prepare-seals-under-retired-key.md): `Session.Prepare` sealed under a key that an emergency had already retired.
- [probes-fill-a-thin-line](bugs/probes-fill-a-thin-line.md): On a thin line with a deep buffer, clients' probes keep the line full.
- [quick-replacement-strands-idle-clients](bugs/quick-replacement-strands-idle-clients.md): An idle client loses a cluster whose nodes are all replaced quickly.
- [refused-dial-lengthens-first-wait](bugs/refused-dial-lengthens-first-wait.md): A refused dial made a new client wait over a second for a node that hangs.
- [resealed-attempt-waits-for-itself](bugs/resealed-attempt-waits-for-itself.md): After a rotation, a large commit on a thin link waited for its own next attempt.
- [retention-and-quota-show-old-settings](bugs/retention-and-quota-show-old-settings.md): `retention`, `quota` and an operator's `shard list` showed one node's old map.
- [rewrite-loses-opens](bugs/rewrite-loses-opens.md): A busy client's rewrite of its log lost the `Open`s that it made meanwhile.
- [running-clients-ignore-new-addresses](bugs/running-clients-ignore-new-addresses.md): A running client never took up its profile's new addresses.
- [short-deadlines-never-fail-over](bugs/short-deadlines-never-fail-over.md): A client with short deadlines never left a node that could not reach its leader.
- [short-timeout-never-leaves-blocked-udp](bugs/short-timeout-never-leaves-blocked-udp.md): Once UDP is blocked, a command with a short time-out fails for the rest of its ticket's life.
- [slow-get-is-sent-many-times](bugs/slow-get-is-sent-many-times.md): A large Get on a slow link was downloaded three times.
- [stale-pong-moves-a-client](bugs/stale-pong-moves-a-client.md) (open): A late pong for a call that has ended makes a client send its next call twice.
- [stall-before-a-cut-delays-the-heal](bugs/stall-before-a-cut-delays-the-heal.md): A short stall in the minute before a cut makes callers wait up to 17 s after the heal.
- [status-blames-healthy-nodes](bugs/status-blames-healthy-nodes.md): With one node shut out for its release, status blamed the others or exited 0.
- [time-out-forgets-the-refusal](bugs/time-out-forgets-the-refusal.md): A call that timed out in the middle of a try forgot why it had been refused.
- [writer-queues-behind-dead-calls](bugs/writer-queues-behind-dead-calls.md): A writer queued behind its own cancelled calls.

## `client/profile`

- [admin-commands-ignore-saved-nodes](bugs/admin-commands-ignore-saved-nodes.md): `resume`, `backup create` and `shard list` ignored the saved list of nodes.
- [deposed-leader-asks-for-its-handover](bugs/deposed-leader-asks-for-its-handover.md): A deposed leader still asked Raft for its handover.
- [expired-renewal-hides-valid-certificate](bugs/expired-renewal-hides-valid-certificate.md): An expired renewal hides the profile's valid certificate.
- [secrets-stay-exposed](bugs/secrets-stay-exposed.md): Some secrets stay exposed.

## `client/renewal`

- [earlier-expiry-drops-gained-rights](bugs/earlier-expiry-drops-gained-rights.md): A renewal with more rights was dropped if it expired earlier.
- [renew-forgets-learned-nodes](bugs/renew-forgets-learned-nodes.md): `renew --self` tried only the nodes of the profile.

## `client/setup`

- [agent-keeps-renewal-to-itself](bugs/agent-keeps-renewal-to-itself.md): The agent kept the renewal of a read-only profile from other programs.
- [new-ca-misses-clients](bugs/new-ca-misses-clients.md): A new CA's list missed rightful clients, and the rotation refused over others.
- [renew-takes-rights-away](bugs/renew-takes-rights-away.md): An admin's renewal took away the rights that a client had got by renewing.
- [renew-unlinks-name-from-token](bugs/renew-unlinks-name-from-token.md): An admin's renewal unlinked a joined name from its token.
- [repeated-join-undoes-renewal](bugs/repeated-join-undoes-renewal.md): Running join again replaced a working certificate with an expired one.
- [restore-shuts-out-renewed-fleet](bugs/restore-shuts-out-renewed-fleet.md): A restore shut out appliances that had renewed since the backup.

## `operator/adminrecord`

- [empty-reply-is-taken-for-a-web-page](bugs/empty-reply-is-taken-for-a-web-page.md): Nothing could be written to a bucket whose empty replies have the type `text/html`.
- [record-shuts-out-other-users](bugs/record-shuts-out-other-users.md): A record in a shared directory shuts out every user but its first writer.
- [remote-place-becomes-a-local-folder](bugs/remote-place-becomes-a-local-folder.md): `init` took `admin@nas:/srv/record` for a local folder.
- [root-key-file-stops-access-changes](bugs/root-key-file-stops-access-changes.md): A root key that was kept as `NAME.root-key` stopped all changes of access, and the error said to delete it.

## `operator/archive`

- [accepted-loss-stops-archive](bugs/accepted-loss-stops-archive.md): After an accepted loss, healthy shards' new commits could not be restored while another shard refused.
- [altered-segment-shows-no-lag](bugs/altered-segment-shows-no-lag.md): The archiver reported no lag for a base with an altered segment.
- [archive-drops-last-intact-copy](bugs/archive-drops-last-intact-copy.md): An archive could drop the last intact copy of a version.
- [archive-lag-starts-again-at-zero](bugs/archive-lag-starts-again-at-zero.md): An archiver that restarted during an outage reported a lag near zero.
- [archive-lag-takes-silence-for-no-news](bugs/archive-lag-takes-silence-for-no-news.md): The archive's lag took a leader's silence for no news.
- [archive-unreadable-after-ca-rotation](bugs/archive-unreadable-after-ca-rotation.md): Replacing the CA could make the whole archive unreadable.
- [archiver-feeds-a-base-that-no-restore-takes](bugs/archiver-feeds-a-base-that-no-restore-takes.md): An archiver could keep a base current that no restore would take.
- [archiver-writes-past-lost-segments](bugs/archiver-writes-past-lost-segments.md): The archiver wrote past lost segments, and reported no lag.
- [begun-base-is-ignored-after-damage](bugs/begun-base-is-ignored-after-damage.md): A restore ignored a base that had been begun before the old one was damaged.
- [full-archive-is-never-pruned](bugs/full-archive-is-never-pruned.md): On a full disk an old base outstayed its retention, so the archive stayed stopped.
- [full-archive-unpruned-after-restore](bugs/full-archive-unpruned-after-restore.md): After a restore, a full archive was never pruned.
- [longer-history-brings-nothing-back](bugs/longer-history-brings-nothing-back.md): A restore with a longer history retention brought nothing back.
- [old-restore-revives-given-up-verdict](bugs/old-restore-revives-given-up-verdict.md): Release 0.6 restored a backup of feature level 5, and gave a doubted ID its receipt again.
- [old-token-overlooks-finished-restore](bugs/old-token-overlooks-finished-restore.md): Two admins' restores both made a cluster, though the old anchors told the second of the first.
- [put-back-archive-stops-healthy-shards](bugs/put-back-archive-stops-healthy-shards.md): After damage to the archive, healthy shards' commits could not be restored while another shard refused.
- [restore-plan-crawls-through-archive](bugs/restore-plan-crawls-through-archive.md): The plan of `restore --fetch` read an archive one request at a time.
- [unready-base-is-never-checked](bugs/unready-base-is-never-checked.md): The archiver did not notice damage in a base that was not ready.

## `operator/bench`

- [rotation-ends-bench-set-up](bugs/rotation-ends-bench-set-up.md): A key rotation ended `bench` before it measured.

## `operator/deploy`

- [accept-loss-waits-on-read-only-nodes](bugs/accept-loss-waits-on-read-only-nodes.md): `accept-loss` never ended while nodes on read-only disks ran.
- [admins-change-names-no-map](bugs/admins-change-names-no-map.md): Of two sets that were added at once, the second moved the first one's anchors.
- [anchor-add-repeat-writes-no-folders](bugs/anchor-add-repeat-writes-no-folders.md): A killed `anchor add` could not be finished by repeating it.
- [ca-retire-misses-old-clients](bugs/ca-retire-misses-old-clients.md): `keys ca retire` shut out connected appliances without `--force`.
- [ca-rotate-breaks-old-anchors](bugs/ca-rotate-breaks-old-anchors.md): `keys ca rotate` went ahead with anchors of the first release.
- [cannot-go-back-after-accepted-loss](bugs/cannot-go-back-after-accepted-loss.md): A node that was added after an accepted loss could not go back to release 0.4.
- [closed-base-hides-healthy-shards](bugs/closed-base-hides-healthy-shards.md): A closed base hid the healthy shards' later commits.
- [cold-anchors-hide-another-set](bugs/cold-anchors-hide-another-set.md): Anchors that were put back hid a later set from a restore.
- [failed-rotate-ends-tokens](bugs/failed-rotate-ends-tokens.md): A replacement of the CA that could not write its key ended every token.
- [forged-join-outlives-ca](bugs/forged-join-outlives-ca.md): A thief's client could outlive the replacement of a stolen CA.
- [full-revocations-block-anchor-replace](bugs/full-revocations-block-anchor-replace.md): Once the revocations were full, a dead anchor could not be replaced.
- [interrupted-restore-skips-survivor-check](bugs/interrupted-restore-skips-survivor-check.md): Ctrl-C made `restore` skip its check for old nodes, and go on.
- [interrupted-root-use-leaves-no-note](bugs/interrupted-root-use-leaves-no-note.md): After an interrupted `keys root use`, a restore went back to the old root key.
- [killed-node-add-leaves-keys](bugs/killed-node-add-leaves-keys.md): A killed `node add` left a hidden copy of the keys.
- [killed-restore-demands-anchors-that-never-were](bugs/killed-restore-demands-anchors-that-never-were.md): A restore that ends during its last renames can't be repeated without the admin's word.
- [list-rerun-revives-narrowed-profile](bugs/list-rerun-revives-narrowed-profile.md): Running `enroll --list` again revived a profile that narrowing had ended.
- [moved-anchor-unseats-its-successor](bugs/moved-anchor-unseats-its-successor.md): An anchor that was moved and then replaced kept unseating its successor.
- [new-node-cannot-start-after-revocations](bugs/new-node-cannot-start-after-revocations.md): After 60,000 revocations, neither an added node nor a restored cluster started.
- [node-add-beside-cut-anchors](bugs/node-add-beside-cut-anchors.md): `node add` said that no anchor answered, when a new set's anchors could not reach each other.
- [node-add-topology-skips-interrupted-node](bugs/node-add-topology-skips-interrupted-node.md): `node add --topology`, interrupted and repeated, left a node without a folder.
- [node-remove-overwrites-new-admin-profile](bugs/node-remove-overwrites-new-admin-profile.md): A waiting `node remove` wrote the old admin.toml over the new one.
- [old-move-redirects-new-anchors](bugs/old-move-redirects-new-anchors.md): An old `move` sent a new set of anchors to dead addresses.
- [paused-node-add-gives-the-word](bugs/paused-node-add-gives-the-word.md): A paused node add could give the word to a set that had come into use.
- [removed-node-keeps-its-keys](bugs/removed-node-keeps-its-keys.md): A removed node's folder can pose as a node, and its signatures verify.
- [removed-signer-survives-second-ca](bugs/removed-signer-survives-second-ca.md): A leaked node's signer survived a second replacement of the CA.
- [repeat-of-whole-restore-refused](bugs/repeat-of-whole-restore-refused.md): A restore that was killed after its last rename could not be repeated.
- [restore-during-rotates-wait](bugs/restore-during-rotates-wait.md): A restore shut out every joined appliance if keys ca rotate had still been waiting.
- [restore-lets-retired-ca-back-in](bugs/restore-lets-retired-ca-back-in.md): A restore let a retired CA's joined profiles back in.
- [restore-misses-old-nodes-after-ca-change](bugs/restore-misses-old-nodes-after-ca-change.md): `restore` missed running nodes whose certificates it could not verify.
- [restore-scenarios-depend-on-speed](bugs/restore-scenarios-depend-on-speed.md): The fault scenarios of restores depended on the machine's speed.
- [resume-forgets-its-own-word](bugs/resume-forgets-its-own-word.md): After a late answer, `resume --confirm` did not say that it had given the word.
- [resume-gives-up-on-a-slow-anchor](bugs/resume-gives-up-on-a-slow-anchor.md): `resume` failed while an anchor was still filling itself.
- [retire-refuses-over-renewed-agent](bugs/retire-refuses-over-renewed-agent.md): keys ca retire refused without end over an agent that had its new profile.
- [retired-ca-strands-an-appliance](bugs/retired-ca-strands-an-appliance.md): Retiring a CA shut out the joined appliances that were off, without a word.
- [returning-anchor-unseats-its-successor](bugs/returning-anchor-unseats-its-successor.md): An anchor that was replaced under the same DNS name kept unseating its successor.
- [revocation-dated-ahead-after-loss](bugs/revocation-dated-ahead-after-loss.md): After a loss or a restore, revocations were dated 11 minutes ahead.
- [rotate-takes-live-clients-for-left-behind](bugs/rotate-takes-live-clients-for-left-behind.md): After an upgrade, a new CA shut out connected clients without --force.
- [salvage-restores-given-up-root-key](bugs/salvage-restores-given-up-root-key.md): A restore from a salvage went back to a root key that had been given up.
- [second-ca-rotate-makes-no-ca](bugs/second-ca-rotate-makes-no-ca.md): A second `keys ca rotate` exited 0 with no new CA.
- [second-restore-forgets-given-retention](bugs/second-restore-forgets-given-retention.md): A second restore forgot the retention that the first was given.
- [second-restore-gives-up-root-key](bugs/second-restore-gives-up-root-key.md): A second restore went back to a root key that had been given up.
- [slow-join-gives-up](bugs/slow-join-gives-up.md): A slow join gave up at its first failed renewal.
- [split-repeated-splits-again](bugs/split-repeated-splits-again.md): An interrupted `shard split 2`, repeated, split twice.
- [status-misses-expired-node-certificates](bugs/status-misses-expired-node-certificates.md): `status --strict` passed with every node's certificate expired.
- [token-ends-expiry-of-enrolled-clients](bugs/token-ends-expiry-of-enrolled-clients.md): Making a token let every enrolled client renew for ever.
- [two-restores-both-serve](bugs/two-restores-both-serve.md): Two restores that overlapped made two clusters, which both served.
- [two-sets-false-rollback](bugs/two-sets-false-rollback.md): With two sets of anchors, `resume` called an honest power cut a rollback.
- [unfinished-revoke-lost-in-restore](bugs/unfinished-revoke-lost-in-restore.md): A revocation that never finished was missing after a restore.
- [unsaved-renewal-counts-as-arrived](bugs/unsaved-renewal-counts-as-arrived.md): A certificate that an appliance could not save counted as arrived.

## `operator/enrolment`

- [profile-renewed-by-05-cannot-return](bugs/profile-renewed-by-05-cannot-return.md): A profile that 0.5 renewed during a replacement of the CA never fetched the new CA.
- [renew-lengthens-certificates](bugs/renew-lengthens-certificates.md): `renew` turned a certificate of 90 days into one of ten years.
- [renew-needs-the-cluster](bugs/renew-needs-the-cluster.md): `renew` failed while a node listened and could not serve.
- [replacement-keeps-the-old-key](bugs/replacement-keeps-the-old-key.md): A replacing token certified an enrolled or earlier key again.
- [restore-during-ca-change-shuts-out](bugs/restore-during-ca-change-shuts-out.md): A restore during a replacement of the CA shuts out each enrolled appliance that has an old profile.
- [restore-ends-key-for-token-of-former-ca](bugs/restore-ends-key-for-token-of-former-ca.md): A restore ended a healthy key for a token that had ended with its CA.
- [restore-misses-moved-anchors](bugs/restore-misses-moved-anchors.md): `restore` did not look for anchors that had moved since the backup.
- [retire-overlooks-enrolled-appliances](bugs/retire-overlooks-enrolled-appliances.md): Retiring the CA shut out enrolled appliances that were off.
- [revoked-admins-joiners-unnamed](bugs/revoked-admins-joiners-unnamed.md): Revoking an admin said nothing of those who had joined by its tokens.
- [root-change-keeps-leaked-keys](bugs/root-change-keeps-leaked-keys.md): A change of the root key left the keys that it had wrapped in use.
- [second-restore-forgets-carried-retention](bugs/second-restore-forgets-carried-retention.md): A second restore readmitted a client that the first had kept out.
- [total-row-counts-as-appliance](bugs/total-row-counts-as-appliance.md): A spreadsheet's row of totals counted as an appliance.
- [unrecorded-key-is-certified-again](bugs/unrecorded-key-is-certified-again.md) (open): An ended key that nobody has recorded can be certified again.
- [unused-token-ends-healthy-key](bugs/unused-token-ends-healthy-key.md) (a limit): A restore without the old anchors ends a healthy key for a replacing token that nobody used.

## `operator/fetch`

- [fetch-calls-a-sound-archive-damaged](bugs/fetch-calls-a-sound-archive-damaged.md): `restore --fetch` called a sound archive damaged, on one node's word.
- [fetch-of-doubted-source-never-ends](bugs/fetch-of-doubted-source-never-ends.md): `restore --fetch` hid the doubt of a source, and asked to be run again for ever.
- [fetch-plan-asks-too-little-disk](bugs/fetch-plan-asks-too-little-disk.md): The plan of `restore --fetch` asked for half the disk that a node took.
- [fetched-store-of-another-plan](bugs/fetched-store-of-another-plan.md): A node served the store that it had fetched for another plan.
- [two-copies-replace-verified-stores](bugs/two-copies-replace-verified-stores.md): Two copies of `--dir` left a restore that exited 0 with no shard's data.

## `operator/lineage`

- [restore-takes-served-cluster-for-unstarted](bugs/restore-takes-served-cluster-for-unstarted.md): A restore took a cluster that had served for one that had never started.
- [restore-undoes-restore-of-04](bugs/restore-undoes-restore-of-04.md): A restore brought back an ID that a restore by release 0.4 had given up.

## `operator/place`

- [backup-to-url-stays-local](bugs/backup-to-url-stays-local.md): A backup to a URL is written to a local directory.
- [conflict-ends-backup](bugs/conflict-ends-backup.md): A bucket's answer of a passing conflict ends a backup.
- [foreign-replies-pass-for-the-buckets](bugs/foreign-replies-pass-for-the-buckets.md): An error inside a listing ended an archive early, and a proxy's 404 counted as damage.
- [late-delete-breaks-finished-backup](bugs/late-delete-breaks-finished-backup.md): A late copy of a deletion removed a shard from a finished backup.
- [linked-base-is-unseen](bugs/linked-base-is-unseen.md): Behind a linked directory, the archiver reported no lag while a restore found no archive.
- [listing-loops-without-start-after](bugs/listing-loops-without-start-after.md): A bucket that ignored start-after was listed without end.
- [long-record-passes-for-unreachable](bugs/long-record-passes-for-unreachable.md): `resume` called a long record unreachable, and offered to start a cluster that a restore had replaced.
- [moved-archive-goes-on-beneath-mount](bugs/moved-archive-goes-on-beneath-mount.md): An archive that had been moved to a disk of its own went on beneath the mount point.
- [resume-ignores-the-record](bugs/resume-ignores-the-record.md): `resume` ignored a loss or a revocation that the record had and the disks lacked.
- [silent-place-stops-admins](bugs/silent-place-stops-admins.md): A record or an archive that did not answer hung `resume`, and stopped `record restart` and `revoke --list`.
- [standby-exits-on-passing-403](bugs/standby-exits-on-passing-403.md): An archiver that stood by exited at a passing refusal.
- [unmounted-archive-starts-anew](bugs/unmounted-archive-starts-anew.md): An archiver started a new archive beneath the mount point of its disk.

## `operator/rescue`

- [accept-loss-acknowledges-unseen-loss](bugs/accept-loss-acknowledges-unseen-loss.md): An admin who accepted one shard's loss was never told of another's.
- [accept-loss-ends-serving-shard](bugs/accept-loss-ends-serving-shard.md): With one link down, `accept-loss` ended a shard that served.
- [accept-loss-refused-by-newer-map](bugs/accept-loss-refused-by-newer-map.md): `accept-loss` failed if the map changed while it verified the backup.
- [accept-loss-starved-by-map-changes](bugs/accept-loss-starved-by-map-changes.md): `accept-loss` never finished while a script enrolled appliances.
- [accept-loss-trusts-revoked-signer](bugs/accept-loss-trusts-revoked-signer.md): `accept-loss` did not say that a revoked admin had signed its backup.
- [audit-stops-at-doubtful-head](bugs/audit-stops-at-doubtful-head.md): An audit ended at the first doubtful head, and did not say that it was unfinished.
- [backup-of-restored-cluster-refused](bugs/backup-of-restored-cluster-refused.md): `accept-loss` refused a restored cluster's own backup.
- [backup-with-fast-clock-cannot-be-restored](bugs/backup-with-fast-clock-cannot-be-restored.md): A backup taken on a fast clock could not be restored.
- [combine-drops-contents-the-backup-has](bugs/combine-drops-contents-the-backup-has.md): `backup combine` left out contents that the other backup had.
- [combine-fills-nothing-under-retention](bugs/combine-fills-nothing-under-retention.md): With a retention, `backup combine` filled none of a hole, and blamed the intact backup.
- [combine-ignores-backup-from-before-split](bugs/combine-ignores-backup-from-before-split.md): `backup combine` left a hole that a backup from before a split could fill.
- [combine-ignores-lenders-log](bugs/combine-ignores-lenders-log.md): `backup combine` left a hole unfilled if the other backup had those commits only in its log.
- [combine-prefers-parent-over-child](bugs/combine-prefers-parent-over-child.md): `backup combine` replaced a child's part with its parent's older one.
- [confirmed-restore-lacks-a-change](bugs/confirmed-restore-lacks-a-change.md): A restore can lack a revocation or a loss of which no record is left.
- [damaged-deletion-is-deleted-again](bugs/damaged-deletion-is-deleted-again.md): A deleted object was deleted again if its deletion's request was damaged.
- [empty-loss-hides-what-it-gave-up](bugs/empty-loss-hides-what-it-gave-up.md): A loss that went on from an empty shard hid what it had given up.
- [failed-backup-deletes-finished-one](bugs/failed-backup-deletes-finished-one.md): A backup that gave up deleted another's finished backup.
- [last-copy-cannot-be-opened](bugs/last-copy-cannot-be-opened.md): A source that can't be cut opens in no cluster.
- [layer-brings-back-given-up-ids](bugs/layer-brings-back-given-up-ids.md): A restore from two bases brought back an ID that the archive's own map had given up.
- [loss-from-archive-empties-split-range](bugs/loss-from-archive-empties-split-range.md): Accepting a loss from an archive could empty half of a shard.
- [loss-names-wrong-kept](bugs/loss-names-wrong-kept.md): A signed loss said that lost versions had come through.
- [loss-trusts-the-clocks](bugs/loss-trusts-the-clocks.md): An accepted loss gives an ID a second verdict if the clocks have gone back.
- [lost-contents-stop-backups](bugs/lost-contents-stop-backups.md): A shard that had lost thousands of versions could not be backed up.
- [lost-split-child-cannot-be-accepted](bugs/lost-split-child-cannot-be-accepted.md): The loss of a split's child could not be accepted while the map called it unborn.
- [parted-log-loses-settings](bugs/parted-log-loses-settings.md): A second restore lost a longer retention, quotas and disowned nodes.
- [plain-backup-waits-on-unreadable-version](bugs/plain-backup-waits-on-unreadable-version.md): A plain backup never ended if one version was unreadable everywhere.
- [plan-hides-rolled-back-record](bugs/plan-hides-rolled-back-record.md): A restore's plan gave no hint that its record had been rolled back.
- [restore-brings-back-given-up-ids](bugs/restore-brings-back-given-up-ids.md): A restore brought back a verdict that an accepted loss had given up.
- [restore-cuts-the-other-half-of-a-split](bugs/restore-cuts-the-other-half-of-a-split.md): A restore deleted verdicts that no loss had given up, if it knew that loss only from the admin log.
- [restore-forgets-a-disowned-node](bugs/restore-forgets-a-disowned-node.md): A restore from before a node's removal trusts that node again.
- [restore-lacks-unseen-changes](bugs/restore-lacks-unseen-changes.md): A restore lacks the revocations and settings that only the lost cluster knew.
- [restore-overlooks-another](bugs/restore-overlooks-another.md): A restore overlooks an earlier one if nothing that it can reach knows of it.
- [restore-plan-hides-damage](bugs/restore-plan-hides-damage.md): The plan of `restore` hid a salvage's gaps.
- [restore-retires-anchors-before-record-fails](bugs/restore-retires-anchors-before-record-fails.md): `restore` ended the old cluster, and only then found that it could not write the record.
- [restore-takes-a-forged-backup](bugs/restore-takes-a-forged-backup.md): `restore` takes a forged backup.
- [restore-undoes-restored-clusters-loss](bugs/restore-undoes-restored-clusters-loss.md): A second restore undid a loss that the first one's cluster had accepted.
- [restored-parent-drops-childs-range](bugs/restored-parent-drops-childs-range.md): A parent that was restored under an old map lost later commits.
- [salvage-after-move-dials-old-addresses](bugs/salvage-after-move-dials-old-addresses.md): A salvage could not read disks that had moved to new hosts.
- [salvage-borrows-childs-records](bugs/salvage-borrows-childs-records.md): A salvage could not borrow records from a store from before a split.
- [salvage-drops-log-of-store-set-aside](bugs/salvage-drops-log-of-store-set-aside.md): A salvage dropped an intact log, if the node had set its store aside.
- [salvage-empty-on-one-damaged-head](bugs/salvage-empty-on-one-damaged-head.md): One damaged head on the last disk left a salvage with nothing.
- [salvage-fails-if-remade-head-was-swept](bugs/salvage-fails-if-remade-head-was-swept.md): With a contents retention, three bad blocks made a salvage give up a whole shard.
- [salvage-fails-when-control-nodes-are-gone](bugs/salvage-fails-when-control-nodes-are-gone.md): One shard without a disk made the whole salvage fail.
- [salvage-hides-doubt-of-its-map](bugs/salvage-hides-doubt-of-its-map.md): A salvage could take an epoch that was given up, and name no gap.
- [salvage-hides-silent-ancestor](bugs/salvage-hides-silent-ancestor.md): A salvage did not name a parent's copies that it could not search.
- [salvage-ignores-former-replicas](bugs/salvage-ignores-former-replicas.md): A salvage neither read nor named the stores of former replicas.
- [salvage-ignores-kept-stores](bugs/salvage-ignores-kept-stores.md): After an interrupted accept-loss, a salvage took nothing from an intact disk.
- [salvage-ignores-logs-of-storeless-child](bugs/salvage-ignores-logs-of-storeless-child.md): A salvage ignored the logs of a child whose stores were gone.
- [salvage-ignores-parent-disk](bugs/salvage-ignores-parent-disk.md): A salvage could not reach a child's versions in its parent's stores.
- [salvage-ignores-removed-nodes](bugs/salvage-ignores-removed-nodes.md): A salvage could not read the stores that a removed node had kept.
- [salvage-misses-contents-in-logs](bugs/salvage-misses-contents-in-logs.md): A salvage gave up contents that two replicas had in their logs.
- [salvage-misses-contents-in-parent](bugs/salvage-misses-contents-in-parent.md): A salvage did not take a child's damaged contents from its parent's store.
- [salvage-misses-contents-in-parents-log](bugs/salvage-misses-contents-in-parents-log.md): A salvage did not take a child's damaged contents from its parent's logs.
- [salvage-omits-serving-child](bugs/salvage-omits-serving-child.md): A salvage in the middle of a split left out a child that had served.
- [salvage-prefers-old-store-to-remade-heads](bugs/salvage-prefers-old-store-to-remade-heads.md): A salvage took an old store, though it could have remade a newer one's heads.
- [salvage-puts-head-back](bugs/salvage-puts-head-back.md): A salvage put a head back, though the later request was intact.
- [salvage-replays-past-lost-open](bugs/salvage-replays-past-lost-open.md): After a salvage, a write that was told `closed` had committed.
- [salvage-skips-cut-off-node](bugs/salvage-skips-cut-off-node.md): A salvage did not ask a node that only its peers could not reach.
- [salvage-skips-silent-node-unflagged](bugs/salvage-skips-silent-node-unflagged.md): A salvage passed over a silent node, and flagged nothing.
- [salvage-stops-at-log-damage-unflagged](bugs/salvage-stops-at-log-damage-unflagged.md): A salvage stopped at damage in a log, and called itself intact.
- [salvage-takes-given-up-epoch](bugs/salvage-takes-given-up-epoch.md): A salvage went by one node's old map, and took an epoch that had been given up.
- [salvage-times-out-while-mending](bugs/salvage-times-out-while-mending.md): A salvage with thousands of versions to mend started again for ever.
- [second-admins-loss-is-undone-by-restore](bugs/second-admins-loss-is-undone-by-restore.md): A restore brought back verdicts that another admin's loss had given up.
- [second-loss-prefers-dead-epoch](bugs/second-loss-prefers-dead-epoch.md): At a second loss, a backup of the dead epoch looked best.
- [slow-bucket-gets-no-backup](bugs/slow-bucket-gets-no-backup.md): A backup to a bucket behind a slow link started again for ever.
- [two-restores-without-record-both-serve](bugs/two-restores-without-record-both-serve.md): Two restores that overlapped both made a cluster if the record was lost.
- [undo-losses-gives-second-verdicts](bugs/undo-losses-gives-second-verdicts.md): `restore --undo-losses` gives IDs a second verdict.
- [unfinished-record-move-has-no-way-out](bugs/unfinished-record-move-has-no-way-out.md): An unfinished `record move` blocked every restore, and every other place.
- [unstarted-restore-decides](bugs/unstarted-restore-decides.md): A restore that never started decided the next one's floor, root key and revocations.

## `operator/topology`

- [move-misses-shared-host](bugs/move-misses-shared-host.md): `move` put an anchor on a node's host.
- [node-add-cannot-be-finished](bugs/node-add-cannot-be-finished.md): An interrupted `node add` could not be finished with any set of anchors but the first.
- [replaced-site-leans-on-another-site](bugs/replaced-site-leans-on-another-site.md): The commands for a lost site put its new node on another site's anchors.
- [second-move-after-wipe](bugs/second-move-after-wipe.md): A second `move` of a node with an empty disk was never recorded.

## `server/access`

- [any-abort-stops-other-regions](bugs/any-abort-stops-other-regions.md): Any writer could stop other regions' runs with the mark of an abort.
- [enrolled-name-logged-as-unregistered](bugs/enrolled-name-logged-as-unregistered.md): A wiped node logged enrolled clients as unregistered.
- [late-anchor-add-undoes-replacement](bugs/late-anchor-add-undoes-replacement.md): A late copy of the request that added an anchor undid its replacement.
- [notice-brings-a-dead-agent-online](bugs/notice-brings-a-dead-agent-online.md): A key rotation made an appliance that was cut off look online.
- [old-commands-answer-wrongly](bugs/old-commands-answer-wrongly.md): Release 0.3's commands answered wrongly after an upgrade.

## `server/adminapi`

- [block-snapshots-of-every-anchor](bugs/block-snapshots-of-every-anchor.md): Block snapshots of the nodes and too many anchors look like a restart.
- [revocation-before-the-raising-is-lost](bugs/revocation-before-the-raising-is-lost.md): A revocation succeeded, and was lost, while an old cluster raised itself.

## `server/anchor`

- [anchor-exits-on-unreadable-records](bugs/anchor-exits-on-unreadable-records.md): An anchor with a bad sector in one file of records never started.
- [anchor-exits-on-unreadable-witness](bugs/anchor-exits-on-unreadable-witness.md): An anchor with a bad sector in its witness file never started.
- [confirmed-move-is-copy-after-upgrade](bugs/confirmed-move-is-copy-after-upgrade.md): A move that the second release confirmed counted as a copy at the next upgrade.
- [copy-over-first-release-anchor](bugs/copy-over-first-release-anchor.md): A copy that undoes a run of the first release leaves no trace on an anchor.
- [first-start-that-misses-a-set](bugs/first-start-that-misses-a-set.md): A set that missed the first start's word could never be started.
- [late-claim-loses-commit](bugs/late-claim-loses-commit.md): A late claim loses an anchored promise.
- [logout-deletes-anchors-memory](bugs/logout-deletes-anchors-memory.md): Anchors did not notice that their memory had been deleted.
- [moved-anchor-is-never-found](bugs/moved-anchor-is-never-found.md): An anchor that was moved as the manual says was never found again.
- [old-loopback-memory-comes-back](bugs/old-loopback-memory-comes-back.md): On loopback, a skipped memory of release 0.4 comes back beside a block snapshot.
- [passing-read-errors-mark-anchors](bugs/passing-read-errors-mark-anchors.md): Read errors that pass leave two anchors marked as copies.
- [reinstalled-anchors-pass-as-intact](bugs/reinstalled-anchors-pass-as-intact.md): Anchors that were installed again from init's folders passed as intact.
- [removed-node-overrules-resume-evidence](bugs/removed-node-overrules-resume-evidence.md): A removed node resumed a cluster that had refused.
- [replaced-anchors-on-snapshots](bugs/replaced-anchors-on-snapshots.md): Replaced anchors that run on from snapshots can mislead a restored node.
- [six-anchors-split-brain](bugs/six-anchors-split-brain.md): Two halves of six anchors both serve.
- [skipped-memory-comes-back](bugs/skipped-memory-comes-back.md): A memory that one run had skipped came back, and restored disks served.
- [start-needs-the-same-majority-twice](bugs/start-needs-the-same-majority-twice.md): A node's start needs the same majority to answer first twice.
- [strict-passes-beside-fresh-anchor-stall](bugs/strict-passes-beside-fresh-anchor-stall.md): `status --strict` passed for a moment after an anchor had stalled.
- [strict-status-misses-anchors-link](bugs/strict-status-misses-anchors-link.md): status --strict passed anchors that could not return from a restart.
- [upgraded-cluster-falls-back-to-level-1](bugs/upgraded-cluster-falls-back-to-level-1.md): Snapshots from before the finish take an upgraded cluster back to level 1.
- [witness-window-full-disk](bugs/witness-window-full-disk.md): On a full disk, anchors that were put back in place went unnoticed at any age.
- [witness-window-idle-disk](bugs/witness-window-idle-disk.md): Anchors that were put back in place within a second of the copy went unnoticed.

## `server/anchoredlog`

- [dead-node-is-replaced-by-one-without-inodes](bugs/dead-node-is-replaced-by-one-without-inodes.md): A dead node's replicas were sent to a node without inodes.
- [history-retention-never-frees-full-node](bugs/history-retention-never-frees-full-node.md): A history retention never freed a full node.

## `server/backup`

- [doubtful-head-passes-elsewhere](bugs/doubtful-head-passes-elsewhere.md): An extraction, a revert and release 0.5 took a doubtful head for the last.
- [release-restores-combined-backup](bugs/release-restores-combined-backup.md): The second release restored a combined backup into a shard that never served.

## `server/cluster`

- [fast-clock-restore-second-verdict](bugs/fast-clock-restore-second-verdict.md): A fast clock at one restore gave a second verdict at the next.
- [first-id-after-restore-is-too-old](bugs/first-id-after-restore-is-too-old.md): After a spell of slow disks, a restored cluster's first ID was too old.
- [found-anchor-races-with-a-start](bugs/found-anchor-races-with-a-start.md): A node could record an anchor's new address before it was ready to make calls.
- [moved-node-unreachable-without-quorum](bugs/moved-node-unreachable-without-quorum.md): A node that had moved was never reached if another was down.
- [old-cluster-started-again](bugs/old-cluster-started-again.md): An old cluster that is started again after a restore gives second verdicts.
- [quick-call-redates-restored-cluster](bugs/quick-call-redates-restored-cluster.md): A restored cluster on slow disks took new dates, and refused reads meanwhile.
- [restored-cluster-waits-for-quick-disks](bugs/restored-cluster-waits-for-quick-disks.md): A restored cluster does not begin to serve while its disks are very slow.
- [status-waits-for-a-link-known-broken](bugs/status-waits-for-a-link-known-broken.md): `status` waited for a new test of a link that was known to be broken.

## `server/contact`

- [agent-of-deleted-object-is-not-shown](bugs/agent-of-deleted-object-is-not-shown.md): An online appliance whose object was deleted was missing from `fleet status`.
- [copied-hotfix-blocks-later-changes](bugs/copied-hotfix-blocks-later-changes.md): A hotfix that had been copied to its file blocked every later change.
- [hold-excuses-earlier-failure](bugs/hold-excuses-earlier-failure.md): A hold excuses a canary that has failed in an earlier rollout.
- [hotfix-on-skipped-canary-stops-rerun](bugs/hotfix-on-skipped-canary-stops-rerun.md): A hotfix on a skipped canary kept a rollout from finishing.
- [max-failed-counts-objects](bugs/max-failed-counts-objects.md): The limits counted objects, and not appliances.
- [moved-agent-stays-off-for-good](bugs/moved-agent-stays-off-for-good.md): An agent that was moved to another object also counted as off, for good.
- [new-commits-keep-behind-alert-silent](bugs/new-commits-keep-behind-alert-silent.md): Each new commit started an appliance's hour behind again.
- [next-run-skips-failed-canaries](bugs/next-run-skips-failed-canaries.md): A pipeline's next run skipped canaries that had failed.
- [node-crash-stops-good-rollout](bugs/node-crash-stops-good-rollout.md) (open): A node's crash, join or departure stops a good rollout if an appliance is off.
- [node-restart-stops-good-rollout](bugs/node-restart-stops-good-rollout.md): A node's clean restart stopped a good rollout for good.
- [old-agent-applies-envelope](bugs/old-agent-applies-envelope.md): An agent of release 0.5 wrote an envelope over its file, and the wave passed.
- [old-agent-passes-wave-on-trial](bugs/old-agent-passes-wave-on-trial.md): A wave passed on an agent of release 0.5 whose trial then failed.
- [operator-closes-derived-id](bugs/operator-closes-derived-id.md): An operator could close a pipeline's ID on any object.
- [plan-for-new-appliances-overwrites-fleet](bugs/plan-for-new-appliances-overwrites-fleet.md): A plan for new appliances gave their file to the whole fleet.
- [printed-command-drops-timeout](bugs/printed-command-drops-timeout.md): The printed command dropped `--timeout`, so a bad wave passed.
- [repeated-revert-says-undone](bugs/repeated-revert-says-undone.md): A repeated revert said that a change was undone, after it had come back.
- [report-taken-over-before-first-run](bugs/report-taken-over-before-first-run.md): A writer that takes a report over before a rollout's first run can forge `applied`.
- [restarting-exporter-pages-nobody](bugs/restarting-exporter-pages-nobody.md): An exporter that kept dying before its first count raised no alert.
- [revert-omits-cancelled-runs-canaries](bugs/revert-omits-cancelled-runs-canaries.md): A revert does not name the canaries that a cancelled rollout has changed.
- [revert-to-rejected-contents-keeps-change](bugs/revert-to-rejected-contents-keeps-change.md): A revert exited 0 while an appliance went on running the change.
- [reverted-hotfix-is-overwritten](bugs/reverted-hotfix-is-overwritten.md): A rollout of files overwrote a hotfix that a revert had put back.
- [revoked-appliances-silence-going-off](bugs/revoked-appliances-silence-going-off.md): Revoked appliances silenced the alert for a fleet that goes off.
- [run-without-waves-finishes-stopped-rollout](bugs/run-without-waves-finishes-stopped-rollout.md): A run without waves marked a stopped rollout finished.
- [runner-of-a-plan-is-refused-its-waves](bugs/runner-of-a-plan-is-refused-its-waves.md): A writer of the whole prefix could not run a stored plan with waves.
- [show-keeps-returned-appliance-silent](bugs/show-keeps-returned-appliance-silent.md): `rollouts show` kept an appliance silent after it had come back.
- [shown-clone-is-forgotten](bugs/shown-clone-is-forgotten.md): The fleet's status lost sight of a clone that it had shown.
- [single-write-sends-envelope-to-old-agent](bugs/single-write-sends-envelope-to-old-agent.md): The library's single writes send an envelope to an agent older than 0.6.
- [small-wave-after-ring-is-dropped](bugs/small-wave-after-ring-is-dropped.md): A numbered wave after a ring was dropped.
- [stopped-alert-ends-after-ten-plans](bugs/stopped-alert-ends-after-ten-plans.md): The alert for a stopped rollout ended after ten more plans.
- [table-rows-with-hash-are-dropped](bugs/table-rows-with-hash-are-dropped.md): A table's row was dropped if its first cell started with #.
- [withdrawn-canary-vouches-for-wave](bugs/withdrawn-canary-vouches-for-wave.md): A rollout went on after its change had been taken back.
- [writer-forges-applied](bugs/writer-forges-applied.md): Any writer of the prefix could forge an appliance's `applied`.

## `server/control`

- [dead-node-is-replaced-by-full-one](bugs/dead-node-is-replaced-by-full-one.md): Removing a dead node never ended, since its replica was sent to a full one.
- [finish-upgrade-excuses-unfinished-loss](bugs/finish-upgrade-excuses-unfinished-loss.md): Finishing an upgrade excused every name from a loss that had yet to be released.
- [grown-cluster-never-balances](bugs/grown-cluster-never-balances.md): `shard list --wait` waited for a split or a move that had no room.
- [overtaken-emergency-is-no-emergency](bugs/overtaken-emergency-is-no-emergency.md): An emergency rotation that plain ones overtook was not made, or was listed twice.
- [overtaken-rotation-is-not-logged](bugs/overtaken-rotation-is-not-logged.md): A plain rotation that the schedule overtook was missing from the admin log.
- [planned-removal-drops-tickets](bugs/planned-removal-drops-tickets.md): The planned removal of a node stalled a fleet.
- [removal-waits-for-another-zone](bugs/removal-waits-for-another-zone.md): The manual did not say that a removal waits for a node of another zone.
- [removed-nodes-block-accept-loss](bugs/removed-nodes-block-accept-loss.md): After `node remove` of two dead nodes, `accept-loss` could never finish.
- [rerun-from-combined-forks-replicas](bugs/rerun-from-combined-forks-replicas.md): An accept-loss that went on from another backup forked the replicas.
- [restart-during-removal-doubles-up-a-site](bugs/restart-during-removal-doubles-up-a-site.md): A restart during a node's removal put two replicas of a shard in one site.
- [restarts-stop-key-rotation](bugs/restarts-stop-key-rotation.md): Keys never rotate while every node restarts often.
- [restore-replaces-the-first-key](bugs/restore-replaces-the-first-key.md): A restore could replace the key of generation 1, and leave all contents unreadable.
- [revoke-waits-for-a-rotation](bugs/revoke-waits-for-a-rotation.md): revoke waited for a shard that had the revocation, but not the newest keys.
- [small-node-copies-for-ever](bugs/small-node-copies-for-ever.md): A node with a small disk copied a shard again and again.
- [split-fails-beside-accepted-loss](bugs/split-fails-beside-accepted-loss.md): `shard split` failed while a loss was being accepted.
- [split-pins-shards-on-full-nodes](bugs/split-pins-shards-on-full-nodes.md): A split that runs out of room keeps its shards on the full nodes.

## `server/daemon`

- [longest-rounds-with-idle-cores](bugs/longest-rounds-with-idle-cores.md): A node with a quarter of its cores idle chose its longest rounds.
- [old-node-renews-without-a-right](bugs/old-node-renews-without-a-right.md): A pipeline lost its right to plan rollouts if a node of 0.5 renewed it.
- [wiped-node-exits-on-full-disk](bugs/wiped-node-exits-on-full-disk.md): A wiped node exited if its disk was full as it started.

## `server/folder`

- [first-folders-start-an-empty-cluster](bugs/first-folders-start-an-empty-cluster.md): The folders that init wrote start a second, empty cluster.
- [missing-mount-taken-for-wiped-disk](bugs/missing-mount-taken-for-wiped-disk.md): A data directory that was not mounted was taken for a wiped disk.
- [replaced-cluster-resumes-out-of-reach](bugs/replaced-cluster-resumes-out-of-reach.md): A replaced cluster with auto_resume resumes where its successor can't reach it.
- [unreadable-folder-passes-strict-status](bugs/unreadable-folder-passes-strict-status.md): `status --strict` passed a node that could not have started again.

## `server/frontend`

- [busy-client-overload-serves-nobody](bugs/busy-client-overload-serves-nobody.md): An overload from a few busy clients serves under 1% in time.
- [given-up-reads-are-still-served](bugs/given-up-reads-are-still-served.md): Nodes go on serving reads that their callers have given up.
- [kept-ciphertext-blocks-its-retry](bugs/kept-ciphertext-blocks-its-retry.md): A kept ciphertext took the credit that its own retry needed.
- [overload-by-datagram-is-not-counted](bugs/overload-by-datagram-is-not-counted.md): `LedgerlockOverloaded` missed an overload whose clients use datagrams.
- [overload-loses-useful-work](bugs/overload-loses-useful-work.md): An overload takes a fifth to a half of a fleet's commits, and leaves thousands in doubt.
- [overload-onset-leaves-writes-in-doubt](bugs/overload-onset-leaves-writes-in-doubt.md) (open): A sudden overload leaves some writes of its first second in doubt.
- [pushes-pile-up](bugs/pushes-pile-up.md): A loop's queue of pushes had no bound.
- [read-overload-stops-commits](bugs/read-overload-stops-commits.md): Twice the peak of reads serves a fifth of the peak, and stops nine commits in ten.
- [slow-link-put-starves](bugs/slow-link-put-starves.md): A Put on a slow link starves beside a frequent writer.
- [starved-nodes-get-new-handshakes](bugs/starved-nodes-get-new-handshakes.md) (open): Clients of starved nodes add handshakes to an overload.
- [starved-nodes-leave-callers-in-doubt](bugs/starved-nodes-leave-callers-in-doubt.md) (open): On starved nodes, an overload leaves some callers in doubt for over 30 s.
- [updates-of-a-large-object-stall-their-client](bugs/updates-of-a-large-object-stall-their-client.md): Concurrent Updates of a large object stalled their whole client.

## `server/health`

- [broken-link-beside-lossy-node](bugs/broken-link-beside-lossy-node.md) (open): A broken link beside a node that loses packets stalls a shard.
- [capped-anchor-named-on-and-off](bugs/capped-anchor-named-on-and-off.md): The status was late to name an anchor with few fsyncs a second.
- [slow-node-keeps-its-shards](bugs/slow-node-keeps-its-shards.md) (open): A node that loses packets was late to give up its shards.
- [slow-nodes-elect-twice](bugs/slow-nodes-elect-twice.md): Starved nodes with slow disks lost their first leader after a power cut.

## `server/hosting`

- [cancelled-split-keeps-its-store](bugs/cancelled-split-keeps-its-store.md): The store of a cancelled split stayed for ever if its node stopped before deleting it.
- [pause-under-load-stalls-calls](bugs/pause-under-load-stalls-calls.md) (a limit): A node's fault under heavy load stalls calls for many seconds.
- [purge-misses-uncommitted-keys](bugs/purge-misses-uncommitted-keys.md): A purge missed keys under the old root key that were logged late, and never committed.
- [purged-node-keeps-copy-of-store](bugs/purged-node-keeps-copy-of-store.md): `keys root status` called a node purged, beside a copy of an old store.
- [salvage-misses-unmapped-loss](bugs/salvage-misses-unmapped-loss.md): If no map of an accepted loss is left, a salvage takes nothing from the new shard.
- [salvage-trusts-folder-map](bugs/salvage-trusts-folder-map.md): One flipped bit in the last disk's saved map cost a salvage a shard, or everything.

## `server/issuer`

- [renew-hides-appliance-from-ca-retire](bugs/renew-hides-appliance-from-ca-retire.md): A profile that never left the admin hid a joined appliance from keys ca retire.
- [root-change-forgets-lost-issuer](bugs/root-change-forgets-lost-issuer.md) (open): After a restore, a change of the root key shuts out renewed appliances that are still off.

## `server/ledger`

- [abort-of-lost-plan-says-final](bugs/abort-of-lost-plan-says-final.md): An abort said that it was final, though a loss had taken the plan.
- [bookmark-misjudges-dropped-records](bugs/bookmark-misjudges-dropped-records.md): A history retention could hide a rollback from a follower, or pass for one.
- [commit-closed-without-its-reseal](bugs/commit-closed-without-its-reseal.md): A running `Commit` was closed as `key_retired` without its one reseal.
- [cursor-outlasts-many-elections](bugs/cursor-outlasts-many-elections.md): A follower was told to forget a shard's history, though nothing was lost.
- [empty-loss-strands-cursors](bugs/empty-loss-strands-cursors.md): A loss that left nothing of a restored shard looked like a rollback to every cursor.
- [interrupted-split-keeps-old-wraps](bugs/interrupted-split-keeps-old-wraps.md): A split that a restore has ended keeps keys under an old root key.
- [regional-rollout-refused-after-loss](bugs/regional-rollout-refused-after-loss.md): After a restore, a regional profile could not roll out twice.
- [retention-hides-lost-version](bugs/retention-hides-lost-version.md): A retention hid a lost version.
- [retention-hides-rollback-from-follower](bugs/retention-hides-rollback-from-follower.md): A follower misses a rollback once a history retention has passed its cursor.
- [root-change-starved-by-rotations](bugs/root-change-starved-by-rotations.md): Very frequent rotations keep a change of the root key from finishing.
- [stolen-ca-gets-a-made-up-loss](bugs/stolen-ca-gets-a-made-up-loss.md): A replaced CA's thief can have a made-up version called lost.
- [trimmed-tenure-refuses-old-cursor](bugs/trimmed-tenure-refuses-old-cursor.md): An old cursor could be taken for one of another history.
- [unverified-evidence-after-ca-rotate](bugs/unverified-evidence-after-ca-rotate.md): Unverified evidence got a signed loss after the CA was replaced.

## `server/node`

- [simulated-cluster-did-not-recover](bugs/simulated-cluster-did-not-recover.md): A shard whose majority needs a far node keeps no leader.
- [unfinished-upgrade-passes-the-status](bugs/unfinished-upgrade-passes-the-status.md): The strict status passed while an upgraded node could take no entries.

## `server/nodeenv`

- [slow-disks-block-revocations](bugs/slow-disks-block-revocations.md): On slow disks, `enroll` and `revoke` never finished.

## `server/notice`

- [client-without-proof-not-told-of-loss](bugs/client-without-proof-not-told-of-loss.md): A client that holds no proof is not told of an accepted loss.

## `server/peer`

- [downgraded-node-applies-differently](bugs/downgraded-node-applies-differently.md): Replicas differed after a node was put back to the first release.
- [move-undone-leaves-peers-dialing](bugs/move-undone-leaves-peers-dialing.md): After a move was undone, the peers went on dialing the abandoned address.

## `server/quota`

- [default-quota-lets-a-disk-fill](bugs/default-quota-lets-a-disk-fill.md): Under the defaults, one client can fill a disk in about eight days.
- [one-client-fills-a-disk](bugs/one-client-fills-a-disk.md): A restart or a new leader forgot a client's growth.
- [overdrawn-callers-are-served-unevenly](bugs/overdrawn-callers-are-served-unevenly.md): Some calls of a client that had spent its overdraft were never served.
- [reader-fills-the-disk-past-its-quota](bugs/reader-fills-the-disk-past-its-quota.md): A read-only client filled every replica's disk, past its quota.

## `server/replica`

- [added-nodes-free-no-space](bugs/added-nodes-free-no-space.md): A node that gives up some of its replicas frees little space.
- [all-slow-test-counts-noise](bugs/all-slow-test-counts-noise.md): The test of slow anchors counted the disks' chance as a fault.
- [background-work-takes-most-commits](bugs/background-work-takes-most-commits.md): Background work can take over two thirds of a writer's commits.
- [child-values-damaged-stops-shard](bugs/child-values-damaged-stops-shard.md): Damaged values made all of a child's store useless.
- [copied-entries-fill-the-disk](bugs/copied-entries-fill-the-disk.md): The entries of a copy filled a follower's disk for good.
- [deleted-objects-never-free-full-node](bugs/deleted-objects-never-free-full-node.md): Deleting objects never freed a full node.
- [failing-chunk-holds-up-mending](bugs/failing-chunk-holds-up-mending.md): Contents that a peer was slow to read kept all others from being mended.
- [full-node-needs-upgraded-peers](bugs/full-node-needs-upgraded-peers.md): Deleting objects does not free a full node while its peers run release 0.4.
- [full-node-waits-for-check-of-04](bugs/full-node-waits-for-check-of-04.md): A full replica waited without end for a check by a peer of release 0.4.
- [kept-store-deleted-too-soon](bugs/kept-store-deleted-too-soon.md): A former replica's store was deleted while it could be the last copy.
- [kept-store-never-mends](bugs/kept-store-never-mends.md): Damaged contents were never mended from a store that was kept after a move.
- [large-commit-stops-shard-on-slow-links](bugs/large-commit-stops-shard-on-slow-links.md): A large commit kept its shard in elections on slow links.
- [learner-in-an-old-term-blocks-a-swap](bugs/learner-in-an-old-term-blocks-a-swap.md): A learner that had missed an election could block the next one.
- [lengthened-retention-still-drops](bugs/lengthened-retention-still-drops.md): A paused node dropped contents under a retention that had been turned off.
- [moved-calls-crowd-the-next-node](bugs/moved-calls-crowd-the-next-node.md): Calls for a leaderless shard held up the others again at each change of node.
- [new-leader-overlooks-full-followers](bugs/new-leader-overlooks-full-followers.md): A new leader took commits although its followers were short of space.
- [old-entries-follow-a-copied-store](bugs/old-entries-follow-a-copied-store.md): After a crash, entries of a replaced log could be taken to follow a copied store.
- [overload-drops-healthy-follower](bugs/overload-drops-healthy-follower.md): An overloaded leader dropped a healthy follower.
- [parent-repair-deletes-childs-last-copy](bugs/parent-repair-deletes-childs-last-copy.md): A repair of a parent could delete the last copy of its child's contents.
- [paused-leader-gives-way](bugs/paused-leader-gives-way.md): A leader took a short pause of its process for a hung disk.
- [pre-vote-judged-by-stale-log](bugs/pre-vote-judged-by-stale-log.md): A pre-vote's commit index was judged by entries that Raft had replaced.
- [reads-depose-leader-on-slow-disks](bugs/reads-depose-leader-on-slow-disks.md): Reads depose their leader while the anchors' disks are slow and busy.
- [salvage-applies-entry-copied-after-a-vote](bugs/salvage-applies-entry-copied-after-a-vote.md): A salvage could apply a deposed leader's entry.
- [salvage-counts-unanchored-write](bugs/salvage-counts-unanchored-write.md): Without the anchors, a salvage can apply an entry that never committed.
- [salvage-drops-confirmed-commits](bugs/salvage-drops-confirmed-commits.md): A salvage dropped each shard's last confirmed commit.
- [salvage-empty-on-different-heads](bugs/salvage-empty-on-different-heads.md): A salvage saved nothing of a shard whose replicas each had another damaged head.
- [salvage-ignores-anchors](bugs/salvage-ignores-anchors.md): A salvage ignored what the anchors knew of lost disks.
- [salvage-omits-commit-before-a-vote](bugs/salvage-omits-commit-before-a-vote.md): A salvage could leave out the last commits before an election.
- [short-log-keeps-preferred-leader-out](bugs/short-log-keeps-preferred-leader-out.md): With a very short log in memory, the preferred leader never got its group back.
- [site-lost-during-move](bugs/site-lost-during-move.md): A site that was lost while a replica moved within it stopped that shard.
- [slow-failover-when-all-are-slow](bugs/slow-failover-when-all-are-slow.md) (a limit): When all disks or links are slow, a failover takes tens of seconds.
- [small-backlog-declined-stops-reads](bugs/small-backlog-declined-stops-reads.md): A nearly full follower declined a backlog that would have fitted.
- [tests-trusted-a-single-status](bugs/tests-trusted-a-single-status.md): Tests relied on a single status.
- [thin-leader-holds-its-shards](bugs/thin-leader-holds-its-shards.md): A leader with a thin uplink stopped its shard for a minute.
- [unfinished-copy-keeps-follower-full](bugs/unfinished-copy-keeps-follower-full.md): An unfinished copy kept a follower's disk full for ever.
- [waiting-call-hides-its-cause](bugs/waiting-call-hides-its-cause.md): A read of damaged contents could end with only "no leader" as its cause.

## `server/resume`

- [accepted-loss-vetoes-resume](bugs/accepted-loss-vetoes-resume.md): After an accepted loss, resume refused an intact cluster.
- [auto-resume-forgets-its-refusal](bugs/auto-resume-forgets-its-refusal.md): auto_resume went ahead once the evidence against it had gone.
- [first-id-on-slow-disks-is-too-old](bugs/first-id-on-slow-disks-is-too-old.md): On slow disks, an ID from before a restored cluster's first write is too old.
- [new-anchor-ends-auto-resume](bugs/new-anchor-ends-auto-resume.md): A new anchor silently ended the cluster's auto_resume.
- [old-cluster-resumes-after-a-restore](bugs/old-cluster-resumes-after-a-restore.md): An old cluster came back by itself after a restore had replaced it.
- [quick-spells-redate-restored-cluster](bugs/quick-spells-redate-restored-cluster.md): Each quick spell of slow disks makes a restored cluster refuse reads.
- [restored-cluster-refuses-some-reads](bugs/restored-cluster-refuses-some-reads.md): A restored cluster on very slow disks refuses reads for over a minute after its start.
- [resume-gives-up-on-slow-syncs](bugs/resume-gives-up-on-slow-syncs.md): `resume --confirm` gives up if the anchors' syncs take over a second.
- [resume-overlooks-the-archive](bugs/resume-overlooks-the-archive.md): `resume` closes an archived commit unless it is given `--archive`.

## `server/route`

- [old-map-turns-clients-away](bugs/old-map-turns-clients-away.md): A node that had missed a revocation turned all its clients away for seconds.

## `server/scrub`

- [lost-contents-keep-nodes-dialing](bugs/lost-contents-keep-nodes-dialing.md): Lost contents kept an idle cluster busy, and held up its archive.

## `server/session`

- [full-node-ends-live-connections](bugs/full-node-ends-live-connections.md): A full node ended live connections that could not answer its test.

## `server/shard`

- [commits-total-misses-failover](bugs/commits-total-misses-failover.md): `commits_total` lost commits at a failover.
- [commits-total-misses-restart](bugs/commits-total-misses-restart.md): `commits_total` missed the commits of a leader that restarts before it applies them.
- [cut-off-node-answers-revoked-archiver](bugs/cut-off-node-answers-revoked-archiver.md): A node that is cut off answered a revoked archiver's poll that had no news.
- [isolated-node-serves-revoked-staff](bugs/isolated-node-serves-revoked-staff.md): A node that had missed a revocation served the revoked archiver, admin or operator.
- [late-first-commit-passes-overdue-keys](bugs/late-first-commit-passes-overdue-keys.md): A new leader committed under overdue keys, if its first commit came late.
- [nested-request-holds-the-event-loop](bugs/nested-request-holds-the-event-loop.md): Requests that were costly to decode delayed every client.
- [one-request-cuts-the-link-to-the-leader](bugs/one-request-cuts-the-link-to-the-leader.md): One client's request cut a node's link to the leader.
- [open-files-many-shards](bugs/open-files-many-shards.md): A node with many replicas admitted more clients than it had files for, and exited.
- [quota-refuses-same-size](bugs/quota-refuses-same-size.md): At its live limit, a client could not replace contents with as many bytes.
- [restart-resets-key-deadline](bugs/restart-resets-key-deadline.md): A restart let a shard with long overdue keys commit again.
- [retried-id-slows-its-shard](bugs/retried-id-slows-its-shard.md): Many attempts of one ID slowed the whole shard, and its restart.
- [returning-replica-renews-overdue-keys](bugs/returning-replica-renews-overdue-keys.md): A replica that had been down or paused committed again under overdue keys.
- [revoked-archiver-gets-later-map](bugs/revoked-archiver-gets-later-map.md): A node that lacked a revocation gave the revoked archiver a later map.
- [short-retention-starves-restating](bugs/short-retention-starves-restating.md): A very short history retention kept an upgraded shard from restating its objects.
- [stored-junk-field-breaks-other-clients](bugs/stored-junk-field-breaks-other-clients.md): A commit with invalid protobuf was stored, and other clients could not read it.

## `server/store`

- [applied-row-bit-makes-store-useless](bugs/applied-row-bit-makes-store-useless.md): One flipped bit in the row that names a store's last entry made all of that store useless.
- [bad-sector-on-leader-hangs-reads](bugs/bad-sector-on-leader-hangs-reads.md): A bad sector on the leader made an object unreadable until the next scrub.
- [bad-sector-replica-never-repairs](bugs/bad-sector-replica-never-repairs.md): A bad sector under an old receipt kept a replica out for good.
- [busy-large-shard-never-splits](bugs/busy-large-shard-never-splits.md): A large shard never split while it was busy.
- [busy-store-is-never-scrubbed](bugs/busy-store-is-never-scrubbed.md): A scrub never ended while contents came faster than it read.
- [check-starts-at-the-scrubs-place](bugs/check-starts-at-the-scrubs-place.md): A check passed over the contents that the scrub had already read.
- [compaction-sets-needed-store-aside](bugs/compaction-sets-needed-store-aside.md) (open): A compaction that meets damage sets the store aside, though the quorum needs it.
- [copy-deletes-unread-log](bugs/copy-deletes-unread-log.md): A copy during read errors deleted the log that had the last copy.
- [damaged-deletions-hide-contents](bugs/damaged-deletions-hide-contents.md): A damaged table of deletions hid intact contents.
- [damaged-record-salvages-nothing](bugs/damaged-record-salvages-nothing.md): A damaged record or key in a shard's last store made a salvage take nothing.
- [damaged-store-not-deleted](bugs/damaged-store-not-deleted.md): Deleting a store that was aside could fail with "directory not empty".
- [damaged-table-hides-earlier-records](bugs/damaged-table-hides-earlier-records.md): A damaged table hid the intact records before it.
- [different-records-damaged-livelock](bugs/different-records-damaged-livelock.md): Retries that met different damaged records kept every repair from finishing.
- [dropped-contents-called-damaged](bugs/dropped-contents-called-damaged.md): Contents that a retention dropped can be reported as damaged.
- [failed-open-pins-the-log](bugs/failed-open-pins-the-log.md): A store that had once failed kept old segments until a restart.
- [failed-replica-retried-late](bugs/failed-replica-retried-late.md): A shard stayed down long after its stores were mended.
- [flipped-bit-on-half-full-disk](bugs/flipped-bit-on-half-full-disk.md): On disks that were over half full, the scrub's findings stopped the shard.
- [full-disk-at-sync-ends-node](bugs/full-disk-at-sync-ends-node.md): A node exited if a full disk showed only at the sync.
- [full-disk-ends-node](bugs/full-disk-ends-node.md): A store's write that found no space ended the node.
- [full-followers-refuse-new-leader](bugs/full-followers-refuse-new-leader.md): With two nearly full disks, a new leader left its shard with no service.
- [full-node-keeps-moved-space](bugs/full-node-keeps-moved-space.md): A full node never got back the space of replicas that had moved away.
- [growing-keeps-commits-waiting](bugs/growing-keeps-commits-waiting.md): A split kept commits waiting for up to 200 ms, with no fault.
- [heads-and-values-damaged](bugs/heads-and-values-damaged.md): One damaged head, and damaged values on the other two replicas, stopped the shard.
- [heads-damaged-in-overlapping-tables](bugs/heads-damaged-in-overlapping-tables.md): Different damaged heads stop a shard if their tables overlap.
- [heads-damaged-on-every-replica](bugs/heads-damaged-on-every-replica.md): One flipped bit in another head on each replica stopped the shard.
- [heads-reopened-on-every-replica](bugs/heads-reopened-on-every-replica.md): Heads that are damaged on every replica can't always be rebuilt.
- [inodes-run-out](bugs/inodes-run-out.md): A disk without free inodes went unnoticed, stopped reads, and ended every node.
- [intact-contents-deleted-behind-damage](bugs/intact-contents-deleted-behind-damage.md): A repair deleted the last intact copy of contents that lay behind a damaged neighbour.
- [interrupted-copy-escapes-retention](bugs/interrupted-copy-escapes-retention.md): What an interrupted copy had brought escaped the retention.
- [large-log-slows-every-commit](bugs/large-log-slows-every-commit.md): Commits slowed down as the log grew.
- [last-store-damaged-salvages-nothing](bugs/last-store-damaged-salvages-nothing.md): A damaged value in a shard's last store makes a salvage take nothing.
- [late-enospc-leaves-a-hole](bugs/late-enospc-leaves-a-hole.md): A full disk that was reported at a later write left a hole in a table.
- [lenders-silence-taken-for-proof](bugs/lenders-silence-taken-for-proof.md): Four more ways to borrow could lose the record of a closed ID.
- [live-disk-keeps-old-wraps](bugs/live-disk-keeps-old-wraps.md): A live disk keeps keys under a root key that has been given up.
- [lost-contents-stop-all-scrub-repairs](bugs/lost-contents-stop-all-scrub-repairs.md): One unreadable version kept the scrub from ever repairing a store.
- [manifest-bit-deletes-tables](bugs/manifest-bit-deletes-tables.md): One flipped bit in a manifest made a node delete the store's tables.
- [manifest-cut-between-records](bugs/manifest-cut-between-records.md): A manifest that was cut between two records, or deleted, ignored its copy.
- [manifests-damaged-on-every-replica](bugs/manifests-damaged-on-every-replica.md) (open): A hole in every replica's manifest stops the shard.
- [missing-marker-deletes-tables](bugs/missing-marker-deletes-tables.md): A store that lacked one empty file was wiped at the next start.
- [names-share-live-bytes](bugs/names-share-live-bytes.md): Two names with one hash share a limit on live bytes.
- [older-logs-lose-contents](bugs/older-logs-lose-contents.md): A shard served on after older logs had taken confirmed contents.
- [options-bit-stops-shard](bugs/options-bit-stops-shard.md): One flipped bit in each store's OPTIONS file stopped the shard.
- [passing-read-errors-delete-contents](bugs/passing-read-errors-delete-contents.md): Read errors that passed made a retention delete the contents of heads.
- [prefix-displaces-readable-copy](bugs/prefix-displaces-readable-copy.md): A salvage that ended before a damaged record displaced a readable copy.
- [put-off-compaction-keeps-its-space](bugs/put-off-compaction-keeps-its-space.md): A compaction that found no room kept the space of its table.
- [reads-hang-on-leader-without-anchors](bugs/reads-hang-on-leader-without-anchors.md): A quiet leader that had lost its anchors kept the lead, and answered no read.
- [rebuild-after-cut-restore-drops-commit](bugs/rebuild-after-cut-restore-drops-commit.md): After a restore that had cut its source, a rebuild dropped a confirmed commit, and its ID was signed `closed`.
- [rebuild-of-a-parent-misses-a-refusal](bugs/rebuild-of-a-parent-misses-a-refusal.md): A rebuild after a split could commit an ID that was closed.
- [reclaim-hangs-on-damaged-table](bugs/reclaim-hangs-on-damaged-table.md): Reclaiming space never ended once a compaction had met a damaged table.
- [repair-deletes-contents-that-its-log-has](bugs/repair-deletes-contents-that-its-log-has.md): A repair deleted the log that had the last copy of some contents.
- [repair-needs-room-for-a-copy](bugs/repair-needs-room-for-a-copy.md) (open): A replica that must replace its store waits until the disk has room for both.
- [rotation-between-checkpoints-stops-rebuild](bugs/rotation-between-checkpoints-stops-rebuild.md): A rotation between the replicas' checkpoints kept their damaged stores from being rebuilt.
- [safety-copy-deleted](bugs/safety-copy-deleted.md): A node's start deleted an operator's copy of a store.
- [salvage-borrows-thinned-records](bugs/salvage-borrows-thinned-records.md): A salvage could commit an ID that was closed.
- [salvage-cannot-see-a-version-without-a-trace](bugs/salvage-cannot-see-a-version-without-a-trace.md): An older head passed for current, if a salvage had lost every trace of the last version.
- [salvage-drops-lender-on-slow-checksum](bugs/salvage-drops-lender-on-slow-checksum.md): A salvage gave up on a copy with one flipped bit, and lost contents that it had intact.
- [salvage-skips-unreadable-stores](bugs/salvage-skips-unreadable-stores.md): A salvage neither read nor named a store that was kept as unreadable.
- [scavenged-contents-read-as-dropped](bugs/scavenged-contents-read-as-dropped.md): Contents that a salvage passed over could read as dropped.
- [short-manifest-ignores-its-copy](bugs/short-manifest-ignores-its-copy.md): A manifest that was cut short was not filled from its copy.
- [short-part-with-damaged-heads](bugs/short-part-with-damaged-heads.md): A salvage passes over an older version of an object whose head is damaged.
- [size-estimate-races-with-compaction](bugs/size-estimate-races-with-compaction.md): Estimating a store's size raced with its compactions.
- [small-disk-node-stays-out](bugs/small-disk-node-stays-out.md): A node with a very small disk now and then failed to return after a retention.
- [split-strands-last-intact-copy](bugs/split-strands-last-intact-copy.md): A split stranded the last intact copy of some contents in the parent.
- [storeless-child-is-empty](bugs/storeless-child-is-empty.md): A salvage gave a child without stores an empty part.
- [strict-status-passes-before-last-copy-is-fetched](bugs/strict-status-passes-before-last-copy-is-fetched.md): `status --strict` passed while a node had the last copy of some contents.
- [tables-never-merge](bugs/tables-never-merge.md): A store kept a small file or two for every checkpoint.
- [undone-bit-gives-wrong-head](bugs/undone-bit-gives-wrong-head.md): Damage that passed for a flipped bit gave an object a wrong head.
- [unreadable-contents-say-no-leader](bugs/unreadable-contents-say-no-leader.md): A read of contents that no replica had never ended, and was told that the shard had no leader.

## `server/turns`

- [commit-loop-starves-on-small-uploads](bugs/commit-loop-starves-on-small-uploads.md): A loop of `Commit` on a slow line starves if its contents are under 16 KB.
- [one-slow-sync-ends-turns](bugs/one-slow-sync-ends-turns.md): One stall of the disks left a busy object without turns.
- [quick-retries-take-no-try](bugs/quick-retries-take-no-try.md) (open): A near client with the full depth retries a refused call more often than its cluster has stated.
- [turn-lapses-in-the-log](bugs/turn-lapses-in-the-log.md): On slow disks, a distant writer of a busy object lost every attempt.

## `server/wal`

- [added-segment-deleted-unsearched](bugs/added-segment-deleted-unsearched.md): A segment that an operator puts into a current log is deleted unsearched.
- [salvage-ignores-kept-replicas-log](bugs/salvage-ignores-kept-replicas-log.md): A salvage read a former replica's kept store, but not its log.
- [unread-segment-is-never-replayed](bugs/unread-segment-is-never-replayed.md): A segment that one start could not read was never replayed.

## `server/watch`

- [watches-escape-the-byte-budget](bugs/watches-escape-the-byte-budget.md): One client's watches took gigabytes, and stalled other clients' watches.

## `shared/clock`

- [slow-clock-overwrites-hotfix](bugs/slow-clock-overwrites-hotfix.md): A node's slightly wrong clock let a rollout overwrite a hotfix.
- [slow-clock-refuses-next-region](bugs/slow-clock-refuses-next-region.md): A node's slightly slow clock made a rollout's next region refuse.

## `shared/host`

- [root-makes-state-directory-its-own](bugs/root-makes-state-directory-its-own.md): A command that ran as root made a state directory that its user could not enter.
- [two-processes-make-one-log](bugs/two-processes-make-one-log.md): A write could fail with "intents.log.tmp: file exists" just after its state directory was removed.
- [typescript-stuck-on-silent-node](bugs/typescript-stuck-on-silent-node.md): With short time-outs, the TypeScript client never left a silent node.
- [write-fails-on-its-own-lock](bugs/write-fails-on-its-own-lock.md): A write could fail with "in use by another process" though no process had the state directory.

## `shared/pb`

- [race-detector-dies-in-a-bubble](bugs/race-detector-dies-in-a-bubble.md): The race detector now and then ended a test that uses a fake clock.

## `shared/register`

- [access-log-only-grows](bugs/access-log-only-grows.md) (open): The access log only grows.
- [ca-rotation-trusts-the-network](bugs/ca-rotation-trusts-the-network.md): A replaced CA's thief keeps some access.
- [expired-certificate-stays-served](bugs/expired-certificate-stays-served.md): An expired certificate went on committing.
- [full-revocations-strand-accept-loss](bugs/full-revocations-strand-accept-loss.md): With the revocations full, a loss can't be accepted.
- [old-profile-outlives-its-ca](bugs/old-profile-outlives-its-ca.md): An appliance whose profile is from a replaced CA can be shut out.
- [prefix-covers-later-neighbour](bugs/prefix-covers-later-neighbour.md): A prefix without a separator covers a neighbour that is enrolled later.
- [readmission-by-06-leaves-token-valid](bugs/readmission-by-06-leaves-token-valid.md): A readmission through a node of release 0.6 left a replacing token valid after the upgrade.
- [readmission-leaves-replace-token-valid](bugs/readmission-leaves-replace-token-valid.md): A readmission left a replacing token valid.
- [refused-enroll-changes-access](bugs/refused-enroll-changes-access.md): `enroll` exited 1 after it had widened access.
- [rejoined-name-is-not-told](bugs/rejoined-name-is-not-told.md): A name that joined again after a restore was not told of the loss.
- [replacement-takes-later-rights-away](bugs/replacement-takes-later-rights-away.md): A replacement took away the rights that its name had gained since the token was made.
- [restore-during-ca-replacement](bugs/restore-during-ca-replacement.md): A restore during a replacement of the CA shut out the joined appliances.
- [restore-revives-retired-ca](bugs/restore-revives-retired-ca.md): A restore brought back a CA that had been retired.
- [retire-shuts-out-replaced-appliance](bugs/retire-shuts-out-replaced-appliance.md): `keys ca retire` shut out each replaced appliance that was off.
- [revocations-run-out-of-room](bugs/revocations-run-out-of-room.md): A full map left a stolen appliance in.
- [revoke-misses-racing-replacement](bugs/revoke-misses-racing-replacement.md): `revoke` exited 0 and revoked nothing, if a replacing join overtook it.
- [revoked-key-is-certified-again](bugs/revoked-key-is-certified-again.md): A revoked or replaced key was certified again.
- [token-takes-unregistered-name](bugs/token-takes-unregistered-name.md): A token's holder can take a name that the cluster has never heard of.

## `shared/transport`

- [childs-entry-called-committed-unanchored](bugs/childs-entry-called-committed-unanchored.md): In one simulated run, a new shard's entry is called committed before a majority has anchored it.
- [distant-rollout-takes-more-round-trips](bugs/distant-rollout-takes-more-round-trips.md): A distant client's rollout takes more round trips than it should.
- [early-rotation-has-no-list](bugs/early-rotation-has-no-list.md): A replacement of the CA that release 0.3 began serves every client of the old CA.
- [old-profile-trusts-the-stolen-ca](bugs/old-profile-trusts-the-stolen-ca.md) (a limit): A replaced CA's thief can pose as a node to an appliance with an old profile.
- [removed-replica-deletes-last-copy](bugs/removed-replica-deletes-last-copy.md): A removed replica deleted its store, which could be the last copy.
- [repair-livelocks-on-shared-link](bugs/repair-livelocks-on-shared-link.md): A wiped node made no headway with its repair over a slow link.
- [returning-fleet-fills-the-network](bugs/returning-fleet-fills-the-network.md) (open): A returning fleet that fills the network costs shards their leaders.
- [slow-download-taken-for-silence](bugs/slow-download-taken-for-silence.md): A download on a thin link was taken for silence.
- [stall-within-a-tls-record-is-never-closed](bugs/stall-within-a-tls-record-is-never-closed.md): A connection that stopped within a small request was never closed.
- [starting-crowd-dials-twice](bugs/starting-crowd-dials-twice.md): Clients that start together dial more than once.

## Tests and the manual

- [archive-scenario-hides-its-failure](bugs/archive-scenario-hides-its-failure.md): The archive's fault scenario panicked, and hid an earlier failure.
- [ca-test-left-a-client-open](bugs/ca-test-left-a-client-open.md): The test of a leaked CA left a client open.
- [cursor-test-damaged-one-copy](bugs/cursor-test-damaged-one-copy.md): A test of `reconcile` damaged only one copy of a head.
- [fault-scenarios-share-a-full-machine](bugs/fault-scenarios-share-a-full-machine.md): A fault scenario failed under the race detector, beside the simulated tests.
- [four-broken-rules-were-masked](bugs/four-broken-rules-were-masked.md): Four broken rules survived their tests.
- [full-disk-slows-simulated-runs](bugs/full-disk-slows-simulated-runs.md): A full simulated disk made one story take over half an hour.
- [hangup-tests-fail-under-nohup](bugs/hangup-tests-fail-under-nohup.md): The tests of hangups failed under nohup.
- [load-blamed-a-stalled-clients-closure](bugs/load-blamed-a-stalled-clients-closure.md): The tests' load took a stalled client's closure for a fault.
- [loss-test-counts-a-later-segment](bugs/loss-test-counts-a-later-segment.md): The test of accepting a loss counted a segment that no store points into.
- [own-disk-hides-first-data](bugs/own-disk-hides-first-data.md): The manual's step for a disk of its own hid a machine's first data.
- [quota-test-assumed-one-leader](bugs/quota-test-assumed-one-leader.md): The test of quotas assumed that a shard keeps its leader.
- [random-rollouts-assume-a-quick-machine](bugs/random-rollouts-assume-a-quick-machine.md): The test of random rollouts checked too little on a slow machine.
- [salvage-test-assumes-a-checkpoint](bugs/salvage-test-assumes-a-checkpoint.md): A test of a salvage failed when the disk was slow.
- [seven-broken-rules-went-uncaught](bugs/seven-broken-rules-went-uncaught.md): Seven broken rules were not caught.
- [short-tests-outlast-the-default-timeout](bugs/short-tests-outlast-the-default-timeout.md): The README's test command ran out of time on two cores.
- [simulated-operator-waits-for-unknown-replica](bugs/simulated-operator-waits-for-unknown-replica.md): The simulated operator waited for a replica that no node knew of.
- [simulator-rejects-a-cancelled-split](bugs/simulator-rejects-a-cancelled-split.md): The simulator took a cancelled split for a lost replica.
- [simulator-reuses-a-task-twice](bugs/simulator-reuses-a-task-twice.md): The simulator gave one task to two goroutines after a kill.
- [simulator-took-a-removed-nodes-root-key](bugs/simulator-took-a-removed-nodes-root-key.md): The simulator took a root key from a removed node.
- [slow-follower-test-compares-noise](bugs/slow-follower-test-compares-noise.md): The test of a slow follower compared two noisy runs.
- [test-kills-before-the-flush](bugs/test-kills-before-the-flush.md): Tests killed a node before its checkpoint had reached the disk.
- [tests-made-looser](bugs/tests-made-looser.md): Several tests had been made looser.
- [tests-swamp-one-disk](bugs/tests-swamp-one-disk.md): The tests of real processes failed at random, since they swamped one disk.
- [usual-seeds-fail-two-checks](bugs/usual-seeds-fail-two-checks.md): Two of the simulator's own checks failed only in its full run of seeds.
- [waves-test-pauses-an-agent-too-early](bugs/waves-test-pauses-an-agent-too-early.md): A test of waves paused an agent before it had applied the change.
- [zeroed-stores-test-replays-its-log](bugs/zeroed-stores-test-replays-its-log.md): A test of rebuilt stores did not always set its scene.
