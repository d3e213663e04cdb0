# What releases 0.2 to 0.5 changed

These lists are as those releases gave them. [The changelog](../CHANGELOG.md) has their upgrade steps.

## Fifth release

### Anchors and resuming

- A cluster of 0.3 or earlier, or one of 0.4 whose upgrade is unfinished: stop every machine, install this release, start them, run `ledgerlock resume` once, and then `finish-upgrade`. It can't go back.
- A development cluster whose anchors' folders were copied before its first start, are read-only, or were written by an earlier release and have never run, needs `ledgerlock resume` for that start.
- Six anchors with `auto_resume` that have lost a site need `resume --without` after one more anchor's reboot. Use nine to avoid that.
- `anchor add` and `anchor replace` pass `auto_resume` on if the other anchors have it. Add `--auto-resume=false` for disks that are snapshotted.
- `status --strict` fails if an anchor can't reach a working peer or, on Linux, use its memory directory.
- `status` shows a shard that does not answer in time as `UNKNOWN`, with `unknown` in its JSON, and still fails.
- If an anchor loses its memory as it is upgraded from 0.4, `resume` can attest it only a minute after its start.
- `move` on one anchor's folder is enough. An anchor that is replaced under its own address stays replaced (feature level 3).
- For a lost site, `status` also names nodes without replicas, and replaces a set of anchors that only its nodes use. Its JSON has `new` and `anchor_set` for nodes, and `set` for anchors.
- `node add` no longer picks a set of anchors that depends on another zone. **Upgrade step:** give `--anchor-set` if you want one.
- `keys root use` ends however often keys rotate (feature level 3).
- `keys rotate --emergency` always makes an emergency rotation, and is listed once (feature level 3).
- `resume` counts anchors that were installed again from their first folders as empty, needs the evidence of every running node, leaves out sets that no node uses, and no longer refuses over a shard whose loss was accepted.
- An anchor deletes a memory that a run has skipped, and writes its memory again if something deletes it.
- `auto_resume` goes on refusing once it has seen proof of a rollback. A restored cluster keeps the old one from resuming by itself, while it can reach its anchors.
- Snapshots no longer lose commits before an upgrade is finished, or undo one unasked.
- Admins' changes of machines and zones name a version of the map, so that neither a race nor a late copy undoes another. **Upgrade step:** use this release's `anchor add`, since that of 0.4 is refused.
- On loopback, a memory of 0.4 that a run has skipped no longer comes back with a snapshot. **Upgrade step:** with a memory directory outside `/dev/shm`, upgrade the anchors one at a time, or run `resume` once.
- `resume --confirm` and `node add` wait until their time-out for anchors that are filling themselves.

### Repair

- A replica whose log lacks contents that its store points to, as after a restore of only `data/log` or `data/store`, stays out of its group until it has copied them. If no peer has them, the shard refuses service until a good disk returns or you accept the loss.
- `status --strict` has every node read all of its stores, and passes only afterwards. **Upgrade step:** on a large cluster, give it a long enough `--wait`. Add `--quick` in monitoring, and before a restart that keeps the disk. Programs can call `Admin().CheckStores`.
- A damaged store of a shard that has been split is kept as `shard-N.replaced`, and the store of its replica that has moved stays too, until the other shards have read their own. A removed node keeps such stores.
- A new client tries a third node within a second if the first refuses its dial and the second hangs.
- Once the upgrade is finished, a replica that moves takes over its predecessor's vote in one joint change, so a cluster in three sites survives the loss of one at every step.
- The copy of each store's manifest is synced.
- A replica that was down, paused or wiped no longer gives overdue keys a new lease.
- A history retention, or deleting objects under a retention, frees a node that has filled up while its peers have room. It may delete its store and copy a smaller one, once it has read a whole copy from a majority of the shard.
- A node waits for room if a full disk shows only when a file or a directory is synced.
- From feature level 3, a restart or a new leader no longer forgets a client's growth.

### Salvages and losses

- The tokens of `accept-loss` and `restore` now bind their source, and that of `accept-loss` all that its plan showed. If a disk returns or goes in between, the new plan is shown. A rehearsal's token confirms no real restore. **Upgrade step:** a script must take the token from the plan, and not build it.
- An interrupted `accept-loss` goes on only from the same source. To change it, accept the loss of the new shard, whose salvage now reads the old shard's kept stores. **Upgrade step:** finish any `accept-loss` before you upgrade. After `finish-upgrade`, the command of 0.4 can't accept a loss.
- `accept-loss --json` has `parts`, `lost_child`, `spared_child` and `unborn`, and lists former replicas.
- `accept-loss` no longer acknowledges an earlier loss for its admin.
- If a shard is lost during a split, and the source has the child's log, the child is no longer given up with it. Accept its loss next.
- A salvage asks the anchors what lost disks had, follows a split that no map is left of, and keeps a head whose row and receipt are both damaged. `restore` refuses a salvage of 0.4 in which a shard has given up some of its range: salvage again.
- `backup combine` fills holes from before a split or a loss. `backup extract` never gives a version that was given up.
- After a restore that needed `clients --confirm`, newly enrolled names are told of the loss too, until `acknowledge --all`. Every name is told of a loss, unless an admin acknowledges for it.
- A restore hands on the notes of issued certificates, and a restored cluster can finish an inherited removal.
- No set of anchors can be removed while an unfinished `accept-loss` may need it.
- A store that a loss or a split has made can be salvaged even if its node's map files are gone. Without warm anchors, a salvage names its unproven last entries under `UNKNOWN` (`unproven_entries` in JSON).
- `backup combine --root-keys` fills a hole from the log entries with which the other backup ends.
- The admin log's `accepted_loss` has `log_of_shard` if the shard goes on from an ancestor's log.
- `accept-loss` refuses an ancestor's backup after a loss that went on from an empty shard.

### Clients and connectors

- Contents are no longer compressed by default, and readers get differences only between versions whose writers asked. **Upgrade step:** add `--compress`, `WithCompression()` or `Compressed()` where contents hold no secret beside an attacker's text. The options that turn it off still work. Release 0.4's clients still compress, and its nodes still send differences, so upgrade both. Differences need `finish-upgrade`.
- `Open` and `reconcile` close every write that a process with the same state directory has begun, even a `commit` that is still reading its input. They need that directory's lock. Upgrade every program that shares it.
- The gateway answers 503 to a write whose connection is older than its object's last `reconcile` or `Open`, unless it has made the ID since. Send it again as usual. On a full disk, `reconcile` and `Open` fail while a gateway uses the state directory.
- `verify --contents` exits 1 for a `reused` verdict, and accepts a closure by `resolve`. To check the contents that won, verify the verdict from `lookup`.
- `commit` and `delete` with `--id-file` exit 4, not 1, in an outage before the file has an ID. That JSON has no `id`.
- A running program or gateway is told once of a lost version, even if another process has acknowledged it. Each call first reads what other processes have stored.
- An `Update` or a loop of `Commit` on a slow link keeps its turn while its contents arrive, for up to 5 minutes. **Upgrade step:** other writers of such an object need deadlines that allow for it.
- A running `Commit` always gets its one reseal, from feature level 3 on. One connection may have all 131,072 watches of its name.
- `reconcile --acknowledge-loss` gets past a lost cursor. A watch that is behind obeys `--timeout`. A repeated `delete` gets its receipt. `NewID` tries for a second to reconnect.
- The gateway acknowledges a listing's loss on any object, and its watch serves healthy shards while one is down.
- TypeScript: shows its proofs to a cluster that waits to resume; keeps a refused ID in `pending()`; allows a second `acknowledgeLoss`; resolves an ID whose intent is damaged; refuses to resolve a known ID on a misspelt object; takes turns in a loop with `expect`; keeps uploads going while another shard is down.
- Each machine that shares a name is told of a loss, from feature level 3 on. `AcknowledgeLoss`, `reconcile --acknowledge-loss`, the gateway and TypeScript acknowledge only for their state directory. **Upgrade step:** to cover other directories, or a client that keeps no state, run `ledgerlock acknowledge`. `list` now reads the state directory.
- A follower notices a rollback even after a history retention has passed its cursor, from feature level 3 on.
- The gateway refuses a resolve on a misspelt object with 400, not 404. **Upgrade step:** test the body's `code`, which is still `not_found`.
- `verify` refuses a `reused` verdict that names the committed contents beside a change.
- `reconcile` lists the versions that only a Go program of release 0.3 had seen.
- A write pauses at most 4 s between attempts, and a rotation no longer closes a `Put`.
- In an overload, rare writers and the TypeScript client hold commits back too, and nodes drop reads whose callers have gone. A node's queue of pushes has a bound.
- A distant shell loop of `get` and `commit --expect` gets turns. A TypeScript loop keeps its turn through a slow transfer.
- A write that is under way while its state directory is restored or lost may be closed, and the gateway may then answer 503 once on an older connection. Send it again as usual.
- A call that times out names the last refusal that it got.

### Waves and reverts

- A wave excuses an appliance as off only while every node vouches that it has had no contact since before its commit. If a node restarts, joins or leaves during a rollout, those appliances count as silent (`maybe_off`). So do off agents of 0.3. **Upgrade step:** finish rollouts in waves before you restart the nodes, or carry them on with a higher `--max-failed`.
- A held appliance is excused only while it is online. An unreadable report, or one that clones share, counts as silent. `silence` has the new values `after_hold`, `cloned` and `unreadable`. A hold, a clone or later versions no longer erase a failure.
- Waves count every run's commits and any loss at each gate, and canaries from a run without waves must pass one. `--watch` needs a heartbeat from the appliances of all waves.
- A report counts only if its marker was made by a reader of the object. **Upgrade step:** upgrade any agents of 0.2, whose markers prove nothing.
- `rollouts abort` stops a running rollout or revert within about 3,000 commits. Below feature level 2, `abort` and `revert` exit 3.
- `rollout` exits 3 if the rollout has been aborted or reverted, and has the new count `reverted`. With `--from`, an object that was unchanged at the plan and has changed since is `moved` (exit 3). A commit with the ID outside the plan is `reused` (exit 5). **Upgrade step:** scripts that repeat such rollouts must expect those codes.
- `rollouts plan` exits 5 if it gives other waves, or another limit, watch or message, than the stored plan has.
- `rollouts revert` undoes a canary that was committed under the ID before the plan. It keeps an object that the rollout made again after a deletion (`created`, exit 3): run `delete` to remove it. It spends `--rate` only on commits, and saves no intents, so a suspended rollout can't block it.
- A run or an abort deletes the pages that killed or outrun runs of its ID left behind.
- `rollouts list` goes by when each plan was stored.
- `fleet status` keeps showing a clone, no longer shows a dead connection as online after a key rotation, and says `unknown` after a loss until the agent has checked its report.
- After a loss or a restore, a plan reads its objects, so that it skips reports whose markers were lost.
- `rollouts abort` of a rollout whose plan is lost is final, and exits 0, from feature level 3 on.
- Nodes show a plan's prefix only to clients that may read it.
- After a loss or halt of the shard that would record an earlier run's waves, a plan without waves goes on only with `--waves`.
- An agent that can't commit its report, as over a quota, counts as silent in a wave, and as `unknown` in `fleet status`. A report that clones share has the worse of their outcomes.
- The state directory that made a lost plan can show, abort and revert it.
- An appliance is `unknown`, and silent in a wave, while its report is over 2 s late, or if it is off and its report's shard has had a loss since.

### Agents

- The agent keeps its copies of the contents, and a mirror of its record, in a hidden folder beside the file (`.ledgerlock-*-recovery`), and none in the state directory. Going back needs neither free space nor the state directory. **Upgrade step:** a program that loads everything below the file's directory must skip that folder.
- `--check` gets a symbolic link to its copy. **Upgrade step:** a check that can't follow it should read standard input.
- A run of the hook during which the file changes does not count, and a second in a row fails. **Upgrade step:** a hook must leave the file as it found it.
- With `--confirm-within D`, the agent tests the link once more D after the hook, and can take back a version that it has reported as applied. If the link takes over 10 s to return after going back, the version gets a second trial. If the good version was lost, the agent goes back to an earlier one that succeeded.
- Restarts alone no longer reject a version, and a rejection on a full disk outlasts a restart.
- The agent skips a version that is replaced during its check, and a release skips to a newer head. A release undoes edits after a restart too, without the cluster.
- After a failed first version, the agent undoes edits of the file that it put back. **Upgrade step:** run `local hold` first.
- A new agent no longer exits for a wrong certificate or an expired profile. **Upgrade step:** pass `--timeout` if a script relies on that exit.
- After an accepted loss, a missing or empty file gets the head, and so does a file that never had the lost version.
- A report gives the version that the appliance has now, with the new field `none_applied`. While a failed appliance is held, its report says `held`, and keeps `step` and `error`.
- `local hold` waits for the agent's write outside Linux too.
- The agent's record has the new fields `serial`, `succeeded`, `doubted`, `late`, `earlier`, `older`, `undone` and `suspect`. It has format 2 during a trial and after going back, which earlier agents refuse. Let a version succeed before a downgrade.
- The last test of the link outlasts a restart, a hold and newer versions, for which the agent makes up to eight more connections. A version that it has taken back is reported as `confirming`.
- `local hold` leaves its copy in a hidden file beside the kept one, named `.ledgerlock-*`.
- The agent tries an applied version again if an outage took it back, and the next one failed.
- A link that returns during a hold or a restart gets the version one more trial. A hold does not hide a hook or a test of the link that ended with the agent.

### Certificates and names

- `renew` keeps a joined name's token, and the rights that a client got by renewing. A repeated `join` keeps a renewed certificate. If 0.4's `clients` showed a joined name as `lapses`, repeat its last `enroll --joined`.
- `enroll` of a name that has joined always needs `--joined`.
- The agent keeps the renewal of a read-only profile in the shared state directory, and copies an earlier one there.
- `keys ca rotate` lists the rights that clients got by renewing, ends the tokens before its wait, and no longer refuses over clients that the last replacement shut out. It refuses rights that `admin.toml` did not give. If it refuses over a client that 0.4 enrolled, give its profiles with `--clients`.
- From feature level 3, `keys ca retire` waits until each joined appliance has shown a certificate of the new CA, or connected with a new profile. The access log records both.
- A restore keeps appliances that renewed after the backup, joined appliances during a replacement of the CA, and the admin's notes of certificates. It refuses a CA that has been replaced, unless `--use-replaced-ca` is given.
- A root key from during a node's removal does not finish it. `status --strict` also fails for a node that 0.3 or earlier removed, if the root key was never changed: run `node remove NAME --folder-destroyed`, or change the key.
- A node that reaches no majority of any shard gives only the first admin a status, and seals nothing for an archiver.
- A machine's open connections end when its certificate expires. Renew any that has expired before you upgrade.
- `revoke` no longer waits for a shard that is only a rotation behind.
- `enroll` needs `--open-prefix` for `fleet/a` if another client has `fleet/a17/`.
- So do `enroll` and `token create` for `fleet/a17/` if a client or a token has `fleet/a`, with any right. **Upgrade step:** add that flag where you mean such an overlap.
- `keys ca retire` needs the control group, even with `--force`. A restore lets no retired CA's joined profiles back in unasked. `keys ca status` says whether the old CA still counts (`old_ca_counts`): check it before `clients --confirm`.
- `keys ca rotate` ends no token if it can't write its files. A restore keeps the joined appliances even if it was still waiting, provided that it began at feature level 3.
- A client tries again to save a renewed certificate, and `keys ca retire` waits until it has. A running client takes up the profile of a new CA within 30 s.
- An enrolled client tries to renew before it gives up on an object that its certificate does not cover. `join` retries the renewal of an expired certificate until its time-out.
- The cluster checks such pairs of prefixes too, from feature level 3 even for two admins at once. **Upgrade step:** a program that means an overlap must set `TokenTerms.OpenPrefix`.
- `enroll --offline` refuses a new name that a valid token could take. **Upgrade step:** enroll such names with the cluster running.
- With an old copy of a profile, every command and the agent get back the rights that the client had gained by renewing. An admin's `renew` includes them.
- `enroll`, `revoke` and renewals finish on disks whose writes take seconds.

### Archives, restores and placement

- The archive's lag counts only what the archiver has read back, and is `+Inf` while that is unknown. The archiver reads its whole base daily, and prunes a full disk.
- An archiver of a directory needs a state directory, and waits if its archive is gone. **Upgrade step:** add `--new-base` to start again there.
- After an accepted loss, healthy shards can be restored while another refuses. **Upgrade step:** read such an archive with this release's commands.
- Of two restores that overlap, at most one makes a cluster. If most old anchors have rebooted, `restore` needs `--old-cluster-is-off`.
- A backup fails if a bucket may still carry out a deletion of one of its files. Use another place then.
- Nodes refuse the admin's calls of 0.3 and earlier. **Upgrade step:** upgrade admins' and monitors' commands.
- Moves and automatic splits need room on their nodes, and a removal waits for a node that keeps the zones apart. A wiped node waits for room to start.
- A move that has run out of room is not repeated without end, and replicas avoid a node that lacks inodes. From feature level 3 on, a split that has run out of room is cancelled if its shard can move to other nodes.
- `restore` refuses a source with verdicts that an accepted loss or an earlier restore has given up, even one that was never started. It also refuses if the old anchors show a loss that `ca.register/` lacks. **Upgrade step:** add `--undo-losses` if you mean to bring them back.
- With `--old-cluster-is-off`, a restore's token holds only while there is no other restore than those that its plan named. **Upgrade step:** take a new token for a second restore.
- Repeating an interrupted `restore` finishes it. **Upgrade step:** don't empty its directory first.
- `backup create` and `backup combine` start again if a bucket's conflict ends a large upload.
- The archiver waits at a directory that is a copy from before its last start, unless given `--new-base`. It prunes old bases while it has no ready one.
- The archiver's lag counts only what a shard's quorum has confirmed. Idle shards therefore get reads while they are archived.
- A restore has the healthy shards' later commits if a shard was lost during a change of base. It keeps a retirement of the CA that only the old anchors know of.
- A split that waits for room holds up neither backups nor `retention`.
- A `shard split` that was refused no longer makes a later one do nothing.

## Fourth release

### New

For safety and recovery:

- An anchor answers only from its memory, so a snapshot of its disk can't cause a wrong answer. A rebooted, emptied or replaced anchor fills itself from its peers. A set may have six or nine anchors.
- `backup follow` keeps a signed archive within seconds of the cluster, in a directory or an S3 bucket. You can restore from it.
- A restore retires the old cluster's anchors, so that only one of the two can serve.
- Every client is told of an accepted loss, even if it has lost its state directory.
- A salvage goes past records that no disk can read, and names the missing versions. `backup combine` fills them in, and `backup extract` reads one version from a backup.
- A shard recovers even if the heads are damaged on all of its replicas.
- In three sites, `init` and `status` say what the loss of each would leave. `leader_zone` and `zone prefer` keep the leaders in one.
- Calls go round a broken link between nodes. `status`, a metric and an alert name each such link.

For fleets:

- A rollout follows one stored plan, so it never replaces a later version. `rollouts plan --diff` stores one for review, and `show`, `abort` and `revert` need only the ID. `rollout` takes `--list` and `--template`.
- An agent goes back from a bad change, and with `--confirm-within` from one that cuts its link. `local hold`, `release` and `retry` are for technicians.
- Waves don't wait for appliances that are off, and `--watch` waits for late failures.
- Appliances join by a token, and renew their own certificates.
- `fleet status` and the status page give each appliance's versions and last contact, and show clones.
- Contents are compressed, and an agent fetches only the difference from the version that it has. Earlier clients still read and verify every version. Quotas count the full size.

For scripts and programs:

- `--id-file` makes `commit`, `delete`, `rollout` and `rollouts revert` safe to repeat. `id --from TEXT --at TIME` derives an ID.
- `watch --prefix --cursor`, `Client.Follow` and the gateway's `/v1/watch` give every version under a prefix.
- `resolve --creation` closes an ID on an object that has no version.
- The gateway serves HEAD and conditional reads, and every duration flag takes days, as in `2d`.

For admins:

- `log --admin` lists what admins have done, and when. The register of names has no size limit any more.
- A client's key may be P-256, in a TPM, or any `crypto.Signer`. A KMS can encrypt the root keys and the CA's key.
- `status` answers within its time-out with what it has. It shows a pending removal, which `node remove --cancel` stops.
- There are seven new alerts, a page for security reviews, and a command reference. The protocol and its test vectors have moved to `docs/internals/`.

For speed:

- From the leader's site, a commit and a read each take one round trip between sites, in place of three.
- A failed node's shards are spread over the survivors. They admit its clients at full pace. If it returns within a minute, it catches up from their logs.
- A busy node tells its clients that it is alive, paces their handshakes, and drops the requests whose callers have given up. Clients resume their TLS sessions, and spread out again when a site returns.
- Idle shards cost almost no processor time, and `keys root use` takes seconds even after years.
- Backups, restores and listings work on many shards at once, and a large rollout takes far less memory.
- On Linux, a node asks for huge pages. `serve` also sets a timer slack of 500 µs, unless the unit has `TimerSlackNSec`, and executes itself again with the same process ID.

### Fixed

Each loss and wrong answer has an entry in the journal.

- One restored anchor and a starting copy of a node could lose a confirmed commit. This fix does not wait for `finish-upgrade`.
- A salvage, a repair or `backup combine` that borrowed from another copy could commit an ID that had been closed.
- A salvage could leave out commits from just before an election or a change of the voters, or apply a deposed leader's entry. Start the nodes with this release before you salvage.
- Restoring a backup from before a cluster's first key rotation could leave all contents unreadable, with "the key wrap does not open". The backup is intact, so restore it again.
- `status --strict` passed a node that could not read its root keys or certificates, and so could not have started again.
- After a loss, `rollouts revert` overlooked the objects whose versions had been lost.
- A `Commit` was closed as `key_retired` if its node had missed two rotations.
- Repairs, splits and backups could take most of a slow disk from commits.
- A follower that kept stalling had to copy its store each time, and a node whose clock drifted kept long time-outs.
- A look-up or retry of an old ID held up commits while it read the disk.
- A node deleted a log segment that an operator had added, without searching it for lost contents.
- An interrupted split kept keys under an old root key.
- Nodes now work on CephFS, wait under a disk quota, and repair past a damaged inode. Anchors and clients go on when XFS or btrfs is full.
- Clients now work behind an ingress that routes by server name, and say so if a load balancer adds a PROXY header.
- A revoked or expired agent now backs off, and one whose profile or state directory can never work exits. `--timeout` of `agent` and `watch` counts from the start of an outage.
- Every file that users save may now have a byte order mark.

## Third release

### Changed and fixed

**The library and the client commands**

- Two `commit` lines with the same contents on one state directory no longer print one verdict. A line waits for a running one with the same object and contents, and `InDoubt` waits for a call that is under way.
- A repeated line resumes only a `commit` or `delete` line's intent, and `InDoubt` returns only a program's. `Open`, `Resolve` and `reconcile` leave the other kind's intent in place if it may have committed. Intents that an older release saved belong to both, as before, so run `reconcile` on the objects of a rollout that it left interrupted.
- The drop of an intent is synced, and is never given up, so a later change with the same contents is not taken for a repeat. `Close` returns an error if it can't record one.
- The state directory keeps format 1. It gains two kinds of record, the empty file `intents.log.lock` and, briefly, files `settled-*.log`. Older releases pass over all of them.
- A `commit` that can't tell whether it is a repeat still exits 4, but prints no `id`, and the error of `InDoubt` has none. A script that finds no `id` must run the line again.
- A damaged header in `intents.log` no longer loses the intents.
- `Earlier` is set for the verdict of a saved request that a call has sent again.
- `MissedSince` accepts an applied head that is past the session's own. It and `Missed` fail with `ErrFenced` after a loss even if they have nothing to yield.
- Of two `delete` commands that race, one exits 1 with `not_found`.
- A loss can be acknowledged by a client whose stored certificate is damaged, and by a profile that may only read. A running gateway or program takes up an acknowledgement that `reconcile` has made in its state directory.
- Integer flags are decimal: `010` is 10, and `0x10` is a usage error.
- `verify` refuses a verdict whose nested fields have been moved to the top.
- A write whose ID is too old to tell is `unknown` at any size, and in an `Update`.
- A running client takes up the rights of a replaced profile.
- The Go library's `Resolve`, and the gateway's, close nothing on an object with no version and no intent if the state directory knows the ID on another. They return `ErrNotFound`. To stop a creation under such a shared ID, `Open` the object.
- A client no longer fills a small disk for good, makes a removed state directory again, reads on a full disk that has none, and leaves its files to the directory's owner when it runs as root.
- `Open` and `reconcile` resolve up to 1,024 intents at once.
- `Close` no longer waits for another process's lock, every call of a closed client matches `ErrClientClosed`, and a large pipeline ends promptly with its context.
- A process that shares a state directory no longer erases another's proof of a lost version, and a log that is put back under a running client loses no later intent.
- At the limit of 1 GiB of intents, their own retries are still sent.
- A resolve or a retry that names an ID drops its intent, whichever kind of caller saved it, as before. Only `Open` and `reconcile` leave another kind's committed intent.
- A busy object recovers from a stall: a write whose deadline passes in the queue gets no turn, and a cancelled one gives its turn up. Requests have the new optional fields `patience_ms` and `abandoned`, which older nodes ignore.
- A client whose calls have short deadlines leaves a node that can't reach the shard's leader.
- A request whose call ends before it has started to leave is no longer sent, and a reply that is slow to arrive is not asked for again.
- Concurrent `Update`s of a large object no longer stall their client.
- `status` and other admin commands ask another node if the first may be cut off. `status` exits 1 while a node is shut out for its release.
- Every command saves a list of nodes that has an address which its profile lacks, so admin commands may now make a state directory.
- Nodes report the progress of a slow upload. The Go client leaves a connection that dies during a large commit at most 8 s later than it would any other, and no longer restarts or repeats an upload that is only slow.
- A `Put` on a slow link no longer starves beside a frequent writer. The node keeps a refused attempt's contents for a moment, so the Go client uploads them once.
- An idle Go client now sends TCP keep-alives (every 15 s, or every 2 minutes on a distant link) and a rare ping, and reconnects within 10 s of losing its node. So it follows a replacement of all nodes after its own has vanished.
- A distant Go loop of `Head` and `Commit`, or of `Open` and `Commit`, now gets a turn after its second closure in a row, unless it backs off. A `Commit` that repeats an old head, or follows a long pause, no longer holds a busy object for 50 ms.
- Nodes no longer serve a history read or a listing whose Go caller has given up, or whose connection has ended, even if it was forwarded. `unwatch` withdraws such a call.
- The Go client leaves a silent node only for one that answers a ping first. That takes one more round trip, and keeps an overloaded fleet from sending every request again and again.
- A `..` after a symbolic link now leads where it does for other commands in `--from`, `--out`, `--export`, `--token-file` and a backup's directory. Name a backup that was made at such a path by where it really is.
- `bench` no longer ends if a key rotation closes one of its first commits.
- `delete` works on an object whose contents are damaged on every replica.
- `Open` and `reconcile` leave the intent of a call that is still under way.
- If `lookup` has shown an intent's receipt, or its line could not print it, and the object has changed since, a line or `InDoubt` with the same contents answers `unknown` until the ID is resolved.
- On a full state disk, a told verdict is recorded in the name of an empty file, `settled-*.name`. If even that fails, a line that has committed exits 4, so that it is repeated.
- A client writes its proofs again after it has met another's lock or a full disk, and no longer writes settled intents back into a state directory that was removed.
- After an accepted loss, both clients read the new epoch's state when it repeats an old receipt, so a retention can't later turn that version into a possible loss. That verdict may take one more round trip.
- Any damage at the end of a state directory's log, other than a record that was cut short, makes its intents count as shown. A repeated line may then exit 4 until `resolve` or `reconcile`.
- A client that has spent its allowance for small calls has them served in the order in which they came.
- `lookup`, `resolve` and `reconcile` exit 4 if they have printed `committed` and cannot record that in the state directory.
- Once `lookup` has shown a receipt, repeating a `commit --expect` or a `delete` without its ID prints `unknown`, and `InDoubt` does the like for a `Commit`. `resolve` the ID first.
- A `commit` without `--id` prints `unknown` if it meets the intent of a line that had one, unless a repeat and a new change get the same answer. So does one whose earlier intent lies before damage in the state directory.
- Several `Put`s that one Go client makes at once on a slow link now get their turns. A connection keeps up to 64 refused ciphertexts, of about 2 MiB in all.
- Processes that share a state directory no longer erase each other's proofs. After their heads have met, the next call on that object takes one or two more round trips. The log has a new kind of record, which earlier releases pass over.
- A client that has read a version since an accepted loss or a restore no longer gets an uncertain `LossError` for it once a retention has dropped it.
- A state directory that root makes inside another user's directory now belongs to that user.
- A cancelled `Open` gives up its turn.
- A retry with `--id` marks the intent of a line that had none. A later line without an ID then prints `unknown` if the head has moved or it has `--expect`, until that ID is retried, resolved or reconciled.
- Damage to an intent's label, or to a `settled-*.log`, no longer lets an old receipt answer a new change. Such an intent may need `resolve` or `reconcile`.
- A client counts the bytes of a TLS record that is still arriving as a sign of life, so a download on a link of a few kB/s no longer starts again and again. An upload that arrives in bursts keeps its connection once the node has reported progress.
- If damage leaves only the ID of an intent, `InDoubt` and a repeated line resolve that ID, and answer `unknown` if it has committed. They used to take a new ID.
- A repeated `delete --id` whose request was lost gets its verdict after another client has deleted the object. It stayed `unknown`.
- On slow disks, the writers of a busy object still take turns. A distant one could lose every attempt, and a queue of callers with deadlines could keep all of them from a verdict.

**Rollouts and the agent**

- A first `rollout` waits until the cluster's clock has reached the date of its ID, or refuses if that is further off than `--timeout`.
- Once a run of a rollout has had `--waves`, a run without them is refused. `--waves 100% --max-failed N` takes all the rest. Rollouts that only an earlier release has run have no such note.
- Waves count the reports on objects that other runs of the ID committed, and a hotfix no longer excuses a silent appliance until it has reported on that hotfix.
- `rollouts abort` and `revert` exit 3, and the library returns `ErrPartial`, if the profile may write only parts of the prefix. Give such a script the prefix that it may write.
- An abort also stops regional runs that can't read its record. A revert undoes every file that its ID took to any prefix, and names what it leaves (`RolloutReport.Others`).
- A later run with `--create` makes an object that was deleted before the rollout began, where it called it moved.
- A rollout's record has new optional fields, and keeps format 1. Earlier clients skip them, and get none of these protections.
- A rollout's counts have `too_old`, and a dry run no longer counts those objects as to commit. `--rate` is kept with `--waves`.
- The agent drops a version that the cluster loses before it is written, and makes its report and marker again after a loss. With `--report` it holds three watches, not one.
- One rollout ID no longer takes other contents to another prefix: the run exits 5. Use `--from`, or an ID for each file.
- An object that several agents follow is silent until all of them have reported. Delete the report of an agent that you retire.
- A repeated revert calls an object `moved` once someone has replaced the rollout's version there.
- On Linux, a second agent for a file is refused whatever its state directory.
- The agent starts on a link whose target is missing, keeps its record when a link on its path changes, and puts its file back while a check or hook runs or fails. After a restart it fetches its last good version if the head fails the check.
- The agent reports a hook or check that it may not kill as failed, and goes on keeping the file.
- The agent's record has a checksum, and keeps format 1. For a path with a link, the agent moves its record to a new folder by itself.
- `rollouts abort` works over a quota and on disks that are short of space, and `revert` over the limit on live bytes. An abort or revert that ends with an error now always exits nonzero.
- `audit` reports contents that are damaged on every replica as a finding, and says how many versions' contents it has not checked.
- Without `--open-prefix`, `rollout`, `rollouts revert` and now `rollouts abort` refuse a prefix that ends within a number or a run of letters, such as `site/2` for `site/20`. `enroll` refuses one that ends within a word of another client's prefix.
- If the agent puts its file back during a hook that succeeds, it runs the hook once more, and leaves the file alone during that run.
- The agent resolves `..` in `--file` after following links, as other programs do.
- A first `rollout` by a profile that may not read every object has the shards search for a record of its ID (`search_rollout` in a `list`, open to any writer, answered with no names). Until every node is upgraded, and on a shard whose names take over 2 s to read, it refuses to replace a version that is not older than the ID, as a later run does that can't read the first run's record.
- Nodes let every client that may write something resolve and look up IDs on the hidden object `\x1frollout/waves`, and look them up on `PREFIX\x1frollout/aborts` for each prefix of its own. The answer to a ping has the floor of the latest loss in `earliest_ms`.
- A rollout makes a hidden object beside each object that it creates, so that a regional abort stops it there too. Those objects' names may have up to 463 bytes: commit a first version of a longer one by itself.
- Waves wait for an agent that has yet to make its first report, and bind a region that had begun without them.
- The agent reads its file once a second, and so undoes an edit that keeps the size and the time.
- `rollouts revert` reports an object whose earlier contents are damaged on every replica as `damaged` (`RolloutDamaged`), and exits 3. It was `unknown`, with exit code 4.
- Waves wait for an object's second agent even if a loss or a retention has taken the version that it last reported on.
- An upgraded agent with `--report` commits one more version of its hidden marker. Upgrade the agents where several follow one object.
- A first `rollout`, with any profile, also has the shards search for a commit of its ID, so it keeps a hotfix after the first release's command began the rollout under another prefix. On nodes of an earlier release, a profile that may read every object looks the ID up on each one instead.
- A later run of a rollout also refuses a head that is older than the ID, if an earlier release had begun the rollout before that head (`search_before_ms` in a `list`).
- An agent that runs as root gives its folders and its record to the owner of the directory that they are in.
- A node corrects its clock also when that is less than 30 s off, so one such clock no longer lets a rollout's later run replace a hotfix, or makes it refuse objects that have not changed.
- What an agent that ran as root leaves of a `--check` no longer makes every check of the user's own agent fail.
- `rollout --from`, run by a profile that can't read the rollout's record, no longer goes past a failed canary under its prefix, or exits 5 for the same contents.
- `rollouts show`, `abort` and `revert`, run by a profile that can't read a revert's record, now include the objects that the revert deleted.

**The gateway and the TypeScript client**

- The gateway answers every lost `If-Match` race with 412, and a body that comes too late with 503. Its reads count against its 64 MiB, and take two round trips.
- The TypeScript client leaves a silent node whatever its time-outs, works on thin links, rereads its profile, and makes a removed state directory again.
- Its verdicts from a rehearsal have `rehearsal`, `pending()` lists damaged intents, and `resolve` closes nothing on a misspelt object.
- The gateway charges a body of unknown length for what it has read. The TypeScript client no longer uploads calls that timed out behind an upload, and its `verify` refuses a `reused` verdict that names no rejected contents.
- The TypeScript client's `resolve` tells a verdict that an ID already has, even if its object has no version and the ID has an intent for another.
- The TypeScript client uploads a slow commit's contents only once, leaves a connection that dies during an upload sooner, closes an ID after attempt 4,096, and follows new lists of nodes while connected.
- The TypeScript client's `acknowledgeLoss` works on a read-only state directory, until that client is closed.
- The TypeScript client keeps a saved proof whose signer a new CA doesn't list, so it still learns of a loss.
- The TypeScript client tries again, each second and at `close`, to save a proof that its disk has refused.

**Nodes and their stores**

- A damaged manifest or a missing marker file no longer makes a node delete a store's tables. The store is put aside, and is still read if no peer has a sound one.
- If every replica's store is damaged, each in another place, a replica rebuilds its own from its peers' rows, heads and values included. That needs the peers to run this release.
- A repair finds contents that lie behind damaged ones, and keeps a store that it could not search as `shard-N.unreadable`.
- A replica that was removed while it was out of reach keeps its store until the shard is known to be whole. A node never deletes a directory in `data/store` whose name it would not have made.
- A replica that was paused or cut off no longer drops contents under a retention that has been lengthened.
- A read of contents that no replica has fails with `ErrDamaged` (status `DAMAGED`), in place of timing out with "no leader".
- `retention` refuses a value in bare minutes, such as `30m`, if it shortens a retention to less than the cluster's age. Upgrade step: write `30m0s` in such scripts.
- A machine whose `data/` was on its own disk refuses to start on an empty, unmounted one. It notes that in the file `data-is-mounted` in its folder; delete that to start empty there.
- A bad sector in a store, the saved map or the marker counts as damage, and is repaired from peers. Damage to Pebble's `OPTIONS` file is ignored.
- The scrub gives up no store whose replacement would not fit, or that the quorum needs, and lost contents no longer put off its repairs.
- A full disk no longer ends a node: its stores wait for room. A node with few free inodes is short of space, and holds some in `data/store/reserve-inodes`.
- A shard with two nearly full disks gets a new leader, and a quiet leader that has lost its anchors hands over the lead.
- A failed replica is tried again within 10 s while its store does not open or its shard has no leader.
- A follower whose disk is full of an unfinished copy gives that space back when it rejoins.
- A node answers `INVALID` to a client's request that has over 128 fields, a protobuf group or `seen_is_expected`, and stores no unknown fields. No request can cut the link between two nodes.
- An ID may have 4,096 attempts. `WithAttempts` above that has no further effect.
- Evidence, and the repeats of a client that is over a limit, count as growth. A client with no growth left is slowed to 50 calls or 25 KiB a second.
- A client at its limit of live bytes can replace its own contents with as many bytes.
- The reads that answer watches are bounded for each name and for the node, and names take turns.
- A node sets aside open files by its number of replicas, and turns clients away sooner if it has many.
- A node closes a connection that stalls within a TLS record, or sends no `Hello`, after a minute.
- A restart no longer renews a shard's overdue keys. While the control group is away, a node keeps files named `0-silence-N` beside its log, which older releases ignore.
- `commits_total` counts commits that the next leader finishes.
- Repairs, new replicas, backups and restores go on over a slow link for as long as bytes move. Before, a copy began again for ever if one frame took too long.
- A large commit over slow links between nodes no longer causes elections, and gets its verdict.
- An overloaded leader no longer drops a healthy follower for one slow write as the overload begins.
- A client with no growth left may add at most its growth limit again in a day, or 64 MiB if that is more, with `Resolve`, `Open`, `Delete` and evidence. Beyond that, those calls are slowed further.
- A leader keeps up to four times its usual log in memory (384 MiB for a node) while a follower has just fallen silent, so that a short pause under load no longer takes that follower out of its group.
- A replica mends damaged contents from the shards that its own was split from.
- A node stretches its time-outs to a far or lossy peer whenever one of its groups has no majority without that peer.
- A node that is over four times as slow as busy peers gives up its shards, and `status` goes on naming a slow anchor until it has been quick for about 10 s.
- A leader whose own links alone are thin is replaced, where long entries used to keep it in place.
- A repair now finds, in the replica's own log, contents that are damaged in its source's table. Before, it could delete their last copy.
- `status --strict` fails while a replica has damaged contents and some node has yet to be asked for them. The JSON of such a replica has `seeking`, and its store has a file `UNMENDED`.
- Damaged contents are also mended from the stores that nodes have kept of former replicas. If a retention has dropped them from a peer, they are reported as dropped.
- A replica whose disk has no room for a second store gets past an entry that needs a damaged row by copying a peer's newest changes, where it used to stay out of its group.
- If no replica can supply some heads, a repair or a salvage undoes a flipped bit among them by its checksum, and takes the result only if a receipt or a peer confirms it. Contents below a damaged table are still copied.
- Heads that are damaged on every replica are also rebuilt if sessions were opened on them between the replicas' checkpoints.
- A store keeps a second copy of its list of tables, as `manifest-copy-*`, so a hole in that list on every replica no longer stops the shard. Earlier releases ignore the file.
- A repair of a shard that has been split waits up to 40 election time-outs while a child is looking for damaged contents, before it deletes its damaged store.
- `status` names an anchor with few fsyncs a second within seconds. An anchor gets every write for 0.6 s after a slow one.
- A client that leaves a node which can't serve no longer returns to it because it is the nearest.
- A new leader refuses commits from the start if most of its followers are short of disk space.
- A node that has missed a revocation fetches the map at once, where it turned its clients away for seconds while the control group was down.
- The healthy followers of a slow leader elect one of themselves if its handover does not come. A node with much longer round trips gives way even to busy peers.
- Rival candidates no longer split the vote, which took half of all failovers on slow links through two elections.
- A leader no longer hands over because its process was paused for a moment.
- A node that has used up most of its reserve of disk space no longer fills its disk with a backlog of large commits while another node is briefly away. `status` names a shortage of space beside any other problem of the node.
- A replica that catches up by copying now waits for disk space if the log entries at the copy's end would fill its disk. Before, its node could stay full in spite of a retention.
- A store whose list of tables is cut short or deleted is read by the copy of that list.
- A retention no longer deletes a segment of the log in which it can't read a head's contents. Read errors that passed could lose them.
- A segment of the log that a start could not read, or that was missing, counts again once it is whole.
- A damaged table no longer hides the records before it from a repair or a salvage.
- A replica whose compactions meet damage keeps its store, for about 128 checkpoints, while the quorum needs it.
- A nearly full follower catches up whenever the entries that it lacks fit, however unequal their sizes.
- A node no longer deletes the last copy of contents from an old log that is put back, or from a log that it could not read while it copied a store. A replica that lacks contents searches its node's log first, and `status --strict` fails until it has.
- A replica no longer stalls when it gives back disk space while a compaction fails on a damaged table.

**Anchors, backups and losses**

- An anchor notices files that are written back in place at any age, also on a full disk or after a power cut. It keeps a file `data/records/counter-…`, and each of its writes takes a second sync.
- When the feature level rises, nodes connect to each other again, so a node that was put back to the first release is shut out at once.
- A restored cluster takes its date from its nodes' clocks, and no longer from the machine that ran `restore`. It waits while its time is behind its backup's date. A backup that was dated by a fast clock can be restored.
- `restore` stops when it is interrupted. It also refuses while an old node runs under another CA than the profile's, or is paused.
- After an accepted loss, a client whose version and the next have both been dropped by a retention gets a `LossError` with `Uncertain` set, where it used to be told nothing.
- After `keys ca rotate`, a rehearsal's proof is refused as evidence, and a proof that can't be verified gets only a possible loss.
- `accept-loss` finishes even if the lost shard's dead nodes have been given to `node remove`.
- `restore` follows a change of the root key that was interrupted, that a salvage's disks lack, or that an earlier restore followed. `keys root use`, `keys root status` and `restore` keep notes named `*.root-key` beside the profile.
- `restore` refuses, until it is given `--use-root-key`, if the file lacks a key that was put in use after the backup, or if it can't tell which key is the later one.
- `accept-loss` of a shard that a restored copy's proof has halted starts an epoch past that proof, so the same client no longer halts the successor.
- `accept-loss` finishes while nodes on read-only disks run. It refuses at the start if revocations have left no room in the map.
- A `revoke` that times out or is interrupted still updates `ca.register/`. Revocations just after a loss are no longer dated ahead.
- `keys ca rotate` refuses while an anchor runs the first release.
- A salvage keeps the last entries that a majority of the disks hold, splices damaged logs, merges damaged records, takes a child of an unfinished split, and falls back on a parent's stores. Nodes must run this release for the first of those.
- A salvage names silent nodes and left-out entries as `NOT READ`. A shard that can't be read is now `EMPTY`, and the command exits 0 unless it reads no shard at all.
- `backup combine DIR SALVAGE BACKUP` writes a backup with whichever part of each shard reaches further, and fills in contents that one lacks from the other. Restore such a backup, or a salvage that fell back on a parent, with this release or a later one.
- `backup create` locks its directory, removes only its own files, and uses the cluster's time if the admin's clock is wrong.
- A plain backup leaves out contents that no replica can read, and prints `DAMAGED`. It used to retry for ever.
- `accept-loss` refuses a backup of an epoch that an earlier loss gave up. It takes a restored cluster's own early backups, the backup that it was restored from, and a parent's part from before the end of a split.
- The plan of `restore` repeats a backup's `DAMAGED` and `NOT READ` lines, and its JSON has `parts`.
- A `LossError` has `KeptUnknown` set if the shard does not descend from the epoch of the client's proof.
- `accept-loss` asks each replica's node whether the shard serves, so one broken link no longer passes for a loss.
- A salvage reaches nodes at the addresses that `move` gave them, even while the control group is down.
- `restore` now works on a backup whose map an earlier release filled with revocations. No earlier release can run the nodes of that restored cluster.
- `restore` takes over later quotas and longer retentions that the first admin has set or seen, from `ca.register/`.
- An anchor's first start after the second release needs a few KiB of free space, to replace its witness file. On a full disk it refuses to start, and says so.
- A salvage also reads the stores that any node of the cluster has kept of a shard's former replicas. A node keeps such a store until the shards that were split from it are whole too.
- `restore` also refuses while an anchor of the old cluster runs, since old nodes that are off could serve with it when they return. Stop the old anchors too, as the manual has always asked.
- A salvage also takes damaged contents from the other replicas' logs.
- A node that finds more restarted anchors than the budget, as after a power cut, first asks its peers whether those were replaced. It waits up to four election time-outs for a silent one.
- `restore` puts a copy of `ca.register/` beside the new profile.
- A salvage without the control group goes by the newest map that any node has, saved or in its replica of the control group, and names a shard that a disk has but no map does. A node keeps a second copy of its map, `data/log/0-map-spare`, which earlier releases ignore.
- A store whose record of its last entry is damaged can still be rebuilt, lend rows and be salvaged, from its first checkpoint under this release on. Earlier releases still read the store.
- A salvage reads, or names, the stores that a node has kept as `shard-N.unreadable`.
- A salvage takes a shard's damaged contents from the stores of the shards that it was split from.
- A salvage takes a shard's damaged contents from the logs of the shards that it was split from, and no longer gives up on a copy that fails to send one chunk.
- A deleted object reads as deleted even if the deletion's stored request is damaged.
- A salvage merges damaged stores with one from before a split, and remakes a newer store's heads rather than settle for an old store.
- A retention that is given to `restore` is noted beside the new `admin.toml`, so a later restore with that profile keeps at least as much.
- An anchor whose `witness` file has a bad sector starts, and counts as a copy.
- A salvage reads the log of a former replica with its kept store. Without the control group, it names each silent node, and each later map that the anchors know of, as `NOT READ`.
- `restore` also looks for old machines at the addresses in `--topology`, and at those that the first admin last saw, which `ca.register/` now keeps.
- `accept-loss` plans again by itself if the map changes while it runs.
- A shard that was split off survives damaged values as any other does, and a salvage uses every row of a store whose values a peer can supply.
- A salvage remakes heads that no store can read from their records. Such a part has backup format 3, which earlier releases refuse, and cannot seed a repair.
- `serve --salvage` and `backup create --salvage --removed NAME` let a salvage read the stores that a removed node has kept.
- Damaged stores are rebuilt even if a key rotation lies between the replicas' checkpoints.
- `restore` and `accept-loss` leave out the keys that a stored, unfinished split kept for its child.
- An anchor with a bad sector in one of its two files of records starts after 10 s, and counts as a copy.
- `accept-loss` finishes while a script enrolls or revokes clients.
- `accept-loss` takes a shard that was lost before its split had ended, if its parent serves and the backup has all that the parent has of its range.
- The first admin's `status`, and `move` on its profile, note the machines' addresses in `ca.register/`, and `restore` looks for old machines there too.
- Backups and copies of a shard leave out the keys of a split that a loss or a restore has ended.
- A rehearsal has files of its own in `ca.register/`, so its revocations no longer reach the real cluster when both profiles share a directory.
- `restore` takes `rotate_every`, `election_timeout` and any longer retention from its topology file.
- A restored cluster serves on slow disks. Its first write then takes a new date, which adds 2 seconds and several syncs.
- Reads no longer depose their shard's leader while the anchors' disks are slow and busy.
- A salvage also asks the nodes that are cut off from their peers.
- `backup combine` keeps the part of a child whose split had not ended, whichever backup has it.
- The plans of `accept-loss` and `restore` no longer date a shard's verdicts by another shard's log. The JSON of `accept-loss` names that shard in `backup_shard`.
- A salvage undoes a flipped bit in a receipt or a wrapped key, if a hash or the key's encryption confirms it. After other damage to a record in every store, it takes all that came before that record, and names the rest, unless a retention has dropped a head of that time or its contents.
- A salvage takes the logs of a split child whose stores are all gone, as long as its parent has not ended the split, and one store of the parent can be copied.
- A salvage that lacks some contents names the copies of a parent shard that it could not search.
- A restored cluster on very slow disks no longer takes a new date, and refuses reads meanwhile, because one call to its control group was quick.
- A restored cluster whose disks were slow for a while no longer calls a fresh ID too old at its first write.

**Managing a cluster**

- `node add` and `node remove` change only the addresses in `admin.toml`, so they no longer undo a replacement of the CA.
- `keys ca rotate` no longer lists the signer of a node that was removed since the last replacement, unless `--keep` names it. `--drop` ends one that was kept. It fails if it made no CA and none is being replaced.
- `keys ca retire` refuses while a node's clients can't be counted.
- `enroll` refuses to revive a profile that narrowing had ended. `clients` shows `maybe_revoked` where it can't rule out a readmission by the first release.
- Revocations and the register leave 64 KiB of the map free. A node starts with a `cluster.json` of over 4 MiB.
- `shard split SHARD` and `node add` finish what an interrupted run began. The first needs a state directory that it can write.
- `move` refuses two names for one host, and records a second move of a node with an empty disk. A removed anchor's name is not used again.
- `status` names a node whose certificate has expired, a store that waits to be rebuilt, and contents that no replica has. The error code for those contents is `damaged`.
- A backup's manifest has format 2 if it has a part from an ancestor or from another backup. Earlier releases refuse it.
- `revoke` still revokes a name that the register lacks, but then fails with `not_found`, unless the register is empty. Add `--unregistered` to scripts that revoke names which the first release enrolled, or which were enrolled offline elsewhere.
- `keys ca rotate` needs a copy of every machine's certificates, and lists no key that only the network has shown. Put the folders beside the profile, or name them with `--dir` or `--keep`.
- A profile or key file that every user can reach loses the others' access when it is read, so mode 0644 becomes 0640. If a second user reads such a file, put that user in its group before you upgrade. A file that can't be changed, such as a mounted secret, is used with a warning.
- Within 40 s of removing a dead node, `node remove` waits before it removes the oldest live one, so that the dead node's idle clients can still find the cluster.
- A node that has moved tells its peers its new address, so that it is reached even if the control group needs it for a majority.
- Keys rotate even while every node keeps restarting. A cluster that has been down for over one and a half rotation periods rotates 2 s after it is back.
- `node add`, `node remove` and the commands that write an anchor's folder delete the `.new-*` directories, with keys, that a killed command left.
- Two names with the same 32-bit hash have their own live bytes, whether or not they are registered. A client's first refusal for live bytes by each leader waits while its heads are checked.
- `finish-upgrade` says that it shuts out only the first release.
- `shard split` waits for a loss that is being accepted, where it failed.
- `revoke`, `retention`, `quota` and `clients` fail, after doing their work, if they can't bring the first admin's `ca.register/` up to date. They warn if it is read-only.
- Files that root writes in `ca.register/`, and notes of root keys, go to the directory's owner.
- An interrupted `anchor add` is finished by repeating it.
- Commands read a profile from a pipe only once, so `revoke` and others work with one, and say what they can't record in `ca.register/`. `restore` refuses such a profile.
- `retention`, `quota` and an operator's `shard list` no longer show the old map of a node that has just returned. They need the control group, as do `Admin().Retention` and `Admin().Quotas`, and fail without it.
- `keys ca rotate` changes nothing if the node that it asked had an old list of machines. It could make a CA that left out a new node.

## Second release

### Changed

**Clients**

- A `commit` line that you repeat after `unknown` resumes the earlier request. It used to commit a second time. `resolve` refuses an object whose name seems misspelt.
- A write whose intent may have reached the disk is `unknown`. It used to return an error, though a later call with its ID could commit it.
- The writers of a busy object [take turns](../docs/library.md#many-writers-on-one-object), also those of the first release. A distant writer used to lose every race.
- An appliance [moves its connection to its shard's leader](../docs/internals/client.md#moving-to-the-leader), and dials that node first at its next start. Behind a load balancer it stays.
- An idle Go client commits in one round trip after a key rotation. The TypeScript client [does so](../clients/typescript/README.md#limits) while it holds the active key, and no longer fetches keys before every commit.
- The library and the commands [follow the usual proxy variables](../docs/library.md#connections).
- A rollout [records the objects' heads](../docs/rollouts.md) first, and leaves alone each object that has changed since. A rerun used to undo reverts and hotfixes. Empty contents are refused.

**Servers**

- A node serves its connections from [a few event loops](../docs/internals/architecture.md#serving), under [one byte budget](../docs/internals/node.md#the-byte-budget). A client that floods it, or reads no replies, delays only itself.
  One name can't take all of a node's connections, watches or listings, and a revoked one is disconnected within 1.5 s.
- A commit takes less processor time on nodes and anchors. A busy node waits a few milliseconds to make larger batches, and [writes to its quickest majority of anchors](../docs/internals/recovery.md#which-anchors-get-a-write).
  A node reads all heads when it starts, so its first commits don't wait for the disk. [docs/performance.md](../docs/performance.md) has the figures.
- Small nodes and shared anchors sync in batches, so [one set of anchors serves 12 nodes](../docs/scale.md#sizing).
- Links with a short round trip use CUBIC or Reno, even where Linux's default is BBR, which held up commits between separate machines.
- Once the upgrade is finished, [reading a head, contents or a history](../docs/library.md#reads) writes to no disk. `lookup`, `list`, `status` and watches still commit log entries.
- A node with a slow disk, network or processor [gives up its shards](../docs/operations.md#ledgerlocknodeslow) within seconds, and clients of this release leave it if that helps.
- Repairs, splits, backups and other background work [give way to commits](../docs/internals/storage.md#background-work). A repair beside a heavy load takes longer for it.
- Before a planned stop, a node with many clients sends them to other nodes, which takes up to 15 s.
- Nodes [keep a reserve of disk space](../docs/storage.md#disk-space), and short of it refuse only new commits and copies. A cluster that had filled its disks could not start, read or apply a retention.
- Nodes go by [the median of several clocks](../docs/configuration.md#clocks), so one wrong clock no longer makes IDs unusable.
- Anchors [notice that their data is a copy](../docs/anchors.md), and their nodes wait. A cluster whose data directories were all put back from copies used to serve its older history.
- `status` shows an anchor as ok only once every node of its set has written to it since it started. `anchor replace` refuses to exceed `anchor_budget` without `--exceed-budget`, and a node stays out if more anchors than that have lost its record.
  Replacing two anchors while a node was down could get a committed change signed as closed.

### Added

**For developers**

- [Authors and deletion](../docs/objects.md#finding-out-who-made-a-change). `log`, `watch` and `audit` show who committed each version, and `delete` removes an object from `get`, `list` and `rollout`. The Go and TypeScript clients have both.
- An [HTTP gateway](../docs/gateway.md) for programs in other languages.
- With `--json`, an error is [one JSON object with a stable `code`](../docs/commands.md#errors-in-json). `init`, `request`, `backup seed`, `anchor confirm-move` and `keys root new` now take `--json`.
- [`Client.Pipeline`](../docs/library.md#many-writes-at-once) makes many writes and reads at once, without a goroutine for each. `bench` uses it, unless it is given `--blocking`.
- `Session.MissedSince`, `Client.InDoubt`, `Verdict.Err`, `Verdict.Rehearsal` and `Admin().Halts`.
- The library and the command build for Windows.

**For fleets**

- [`agent --check` and `--report`](../docs/agent.md#the-check) test each change before installing it, and report the result.
- [`rollout --waves` and `--max-failed`](../docs/rollouts.md#waves) stop a rollout when too many appliances fail, with the new exit code 6. `--from` and `--match` choose its objects.
- [`rollouts list`, `show`, `abort` and `revert`](../docs/fleet.md#stop-or-undo-a-rollout), also in the library. `rollouts show` and the status page count the appliances that have applied a rollout, failed or stayed silent.
- A [walk-through](../docs/walkthrough.md) that runs a small fleet from start to end.

**For operators**

- [Quotas](../docs/storage.md#quotas) on each client's live bytes and growth, and `quota` to see and change them.
- [Named admins and read-only operators](../docs/identity.md#admins-and-operators), who can be revoked. `clients` lists the enrolled names, and `revoke` says when it has never heard of one.
- [`keys ca rotate`](../docs/leaks.md#replacing-the-ca) replaces a leaked CA while appliances are served, and `keys ca retire` ends the old one.
- [`move`](../docs/scaling.md#moving-to-new-addresses) gives a whole cluster, or one node at a time, new addresses.
- `restore --rehearsal`, `--use-root-key`, `--history-retention` and `--contents-retention`, and `shard evidence`.
- `status`, the metrics and new alerts name a slow node or anchor with its cause, a skewed clock, and a shard that is out of space.
  `status` says what to type when the cluster waits for a dead anchor, and `init` says what three anchors can't survive.
- A node's log works on devices with sectors of up to 64 KiB.
- `bench --fleet` lets its clients move to their leaders before the load, for up to a minute. `--fresh` skips that.
- `benchmarks/run.sh` also compares with Valkey and an older build, and measures fleets and runs of 60 s.
- A [drill](../docs/internals/drills.md) includes a slow disk and a slow network, runs on seven nodes, and waits for a replacement that starts late.

### Fixed

**Data and recovery**

- With a contents retention, a replica could delete a log segment that still held a head: during a backup or a repair, or after a split.
- Different damage on each replica could stop a shard, though every version had a good copy. The replicas now [merge what they have](../docs/internals/storage.md#the-scrub), and go on without contents that none has.
- A [salvage](../docs/disaster.md#salvaging) left out damaged stores that had been put aside, and `accept-loss` deleted them. It now reads them, also on a read-only disk, and says what it could not read. Only this release can verify or restore a salvage that lacks some contents.
- A node that restarted while it was replacing a damaged store went back to that store, and failed the reads that met the damage for a minute.
- One failed read made a scrub skip rows and forget known damage. Damage to large contents took many seconds to report, and held up the replica meanwhile.
- `restore` went back to the first key in `root-keys`. It now uses the key that was in use, and shows which. `accept-loss` refuses a backup whose root key the nodes lack.
- A write to a restored cluster could halt the original at the admin's next read. A restored cluster's admins now have a default state directory of their own.
- A contents retention that was set late took months to catch up. It now does so at the disk's pace, also on an idle shard. It also drops, from a shard that has split, the contents that the new shard took over.
- `init`, and the commands that add or move a machine, missed an anchor that shared a host with another machine under a different name.

**Availability**

- One replica's failure stopped its whole node. The replica is now tried again while the others serve.
- When every node's disk or anchors were slow, shards could stay without a leader.
- When the round trip between nodes was above `election_timeout`, a shard that lost its leader could not keep a new one. Time-outs now follow the round trip, up to 2 s by default.
- Under an overload, a healthy follower fell behind and left its group, so that losing another node stopped the shard. Forwarded calls starved, and clients' repeated handshakes slowed the nodes further.
- After a power cut, looking up old records in a cold store could hold up a node's shards for a minute.
- After a partition, a busy node was slow to let many clients back in.
- A client that wrote to several shards stayed on a node that could reach only some of them.
- Calls for a shard with no leader held up the others on their connection. A large call that was forwarded over a slow link never got its answer.
- Nodes, clients and commands could not connect when name lookups, handshakes or anchors were slow. A split could wait for ever if one of its nodes was dead and another dialed slowly.
- A shard that had been cut off from the control group took two scheduled rotations moments apart, and closed recent requests.
- A watch on version 0 with a hash kept its shard busy, and is now refused. A change of the root key during a split also kept the shard busy.
- Servers, the agent, its hooks, `page` and `up` died or hung when the reader of their output did. The systemd unit now restarts a server however it ended.

**Security**

- `revoke admin` reported success and did nothing, enrolling a list again readmitted revoked names, and enrolling with narrower rights left the wider certificate valid. Each is now refused. `restore` keeps the later revocations that the admin's machine knows of.
- A halted shard told every client an object's name and hash. An upgraded node tells only admins.
- A client could grow a node's memory by sending evidence of rollbacks.
- An exported history let its reader test guesses at replaced contents, and `keys root new > FILE` left the key for anyone to read.
- The agent and `renew` changed who could read a file that had an ACL, or whose directory had a default one. They now keep ACLs and extended attributes.
- An expired certificate is now named as the cause, both by the machine that has it and by the one that refuses it.

**Clients and the agent**

- `Missed` skipped a version if the program was killed just after its receipt, or if a command had used its state directory.
- One damaged record in a state directory lost all later intents and proofs. Reads failed with a read-only state directory, in Go and in TypeScript.
- A client kept every object name that it had ever asked about. Its memory is now [bounded](../docs/library.md#the-state-directory), and a busy client no longer pauses to rewrite its state directory.
- An appliance that reused a rollout's ID stopped the rollout for the other objects.
- A hook could outlive its agent, and finish after a later version's hook. It is now killed.
- The agent now refuses at its start a file that it can never replace, follows links that change, and reaps orphans as a container's first process.
