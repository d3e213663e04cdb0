# Journal

Each entry records one design decision or one set of measurements: the problem, the options, the numbers and the wrong guesses.
An entry describes the code as it was then. [The manual](../README.md#documentation) describes it as it is now.

## Verdicts and keys

- [who-decides](who-decides.md): Why every replica runs the verdict table.
- [dedup](dedup.md): Keeping every verdict, and making that cheap.
- [durable-intent](durable-intent.md): Why a client saves a request before it sends it.
- [failed-saves](failed-saves.md): Why a write whose intent could not be saved may be unknown.
- [writer-fencing](writer-fencing.md): How a client closes requests that it has forgotten.
- [repeating-a-command](repeating-a-command.md): How a repeated `commit` line resumes the earlier request.
- [turns](turns.md): Turns for the writers of a busy object.
- [rotation](rotation.md): Sealing for two key generations, and keeping one.
- [provisional-wraps](provisional-wraps.md): Committing in one round trip after a rotation.
- [cluster-time](cluster-time.md): Why the cluster's time is a median of clocks.
- [authors](authors.md): Where a version's author is recorded and signed.
- [deletion](deletion.md): Deletion as a commit with a fixed digest.
- [a-change-is-its-id](a-change-is-its-id.md): Why a command without an ID is always a new change, and how an ID file works.
- [kept-keys](kept-keys.md): Keeping only the key generations that a shard has used.
- [compression](compression.md): Two forms of contents with one binding, and what unpacking may cost.

## Rollback protection

- [rollback-protection](rollback-protection.md): Why each replica's promises are anchored below Raft.
- [anchor-budget](anchor-budget.md): Why the anchor budget counts the nodes that are down.
- [anchor-witness](anchor-witness.md): How an anchor notices that its data is a copy.
- [anchoring-cost](anchoring-cost.md): What anchoring adds to a commit.
- [cheaper-anchors](cheaper-anchors.md): Writing to a majority of anchors, and serving an anchor from one loop.
- [reads-without-writes](reads-without-writes.md): Linearizable reads that write nothing, and are safe against a node's copy.
- [anchors-fill-themselves](anchors-fill-themselves.md): Lives and ranks, what the exhaustive search found, and the change from level 1.
- [resume](resume.md): The admin's word, the evidence against it, and the first start.
- [one-round-trip](one-round-trip.md): Anchors that pass a follower's answer to its leader, and telling distance from slowness.

## The commit path

- [transport](transport.md): Length-prefixed protobuf over TLS.
- [commit-path](commit-path.md): The first release's tuning, step by step.
- [event-loops](event-loops.md): Event loops in place of a goroutine for each connection.
- [byte-budget](byte-budget.md): One budget for all the memory that callers make a node hold.
- [pacing](pacing.md): Why a busy node waits to make larger batches.
- [pacing-small-nodes](pacing-small-nodes.md): Pacing on nodes with few cores, and on crowded anchors.
- [entry-bytes](entry-bytes.md): What an entry costs in transport, Raft, the log and the anchors.
- [shorter-commits](shorter-commits.md): Shortening a logged commit, and the disk's limit.
- [applying-and-storing](applying-and-storing.md): What a committed entry costs a replica.
- [tail-of-the-commit](tail-of-the-commit.md): Where the slowest commits wait.
- [reading-heads](reading-heads.md): Making reads of the head's contents cheap.
- [shard-count](shard-count.md): Why the default is one shard for each node.
- [packages](packages.md): How the node was divided into packages.
- [cold-connections](cold-connections.md): What a fleet's cold connections cost, and loading them ahead.
- [fleet-limit](fleet-limit.md): The roofline of a fleet's commit, and the tuning that did not help.
- [timer-slack](timer-slack.md): More timer slack for a server's threads.
- [dormant-groups](dormant-groups.md): How a node repeats the heartbeats of its idle replicas.
- [many-nodes](many-nodes.md): Keeping the nodes of one crowded machine in step.
- [huge-pages](huge-pages.md): Huge pages for a node's heap.

## Clients and connections

- [client-pipeline](client-pipeline.md): One state machine for a write, and the pipeline.
- [busy-client](busy-client.md): A client with thousands of calls under way.
- [client-memory](client-memory.md): Bounding a client's memory.
- [connection-memory](connection-memory.md): What a connection costs a node in memory.
- [moving-to-the-leader](moving-to-the-leader.md): How clients move to their leaders without swamping them.
- [reconnect-storm](reconnect-storm.md): Handshakes beside live traffic, in the first release.
- [handshake-limiter](handshake-limiter.md): Letting a crowd of clients reconnect.
- [slow-dials](slow-dials.md): Time-outs of dials that grow with evidence.
- [proxies-and-other-systems](proxies-and-other-systems.md): Proxies, other operating systems and large sectors.
- [protocol](protocol.md): The protocol document, and the client that tested it.
- [gateway](gateway.md): Why other languages get an HTTP gateway.
- [partial-partitions](partial-partitions.md): Testing links, going round a broken one, and naming it in the status.
- [signs-of-life](signs-of-life.md): How a node tells those who wait that it is alive, and the budget of dials.
- [admitting-handshakes](admitting-handshakes.md): The pace of handshakes, and the figures of the storms.
- [resuming-tls](resuming-tls.md): What resumption and remembered certificates gain.
- [spreading-connections](spreading-connections.md): Evening out connections after a site returns.
- [following-a-prefix](following-a-prefix.md): Waiting at no cost, exposing a rollback, and what a follower may know.

## Overload and slow machines

- [overload](overload.md): Keeping an overloaded fleet from making more work for itself.
- [fleet-overload](fleet-overload.md): The same problem on the event loops.
- [throttling-for-followers](throttling-for-followers.md): Why an overloaded leader waits for its healthy followers.
- [slow-machines](slow-machines.md): How a node judges its speed against its peers.
- [when-all-are-slow](when-all-are-slow.md): Electing a leader when every disk is slow.
- [slow-link-between-nodes](slow-link-between-nodes.md): Forwarding a large call over a slow link.
- [cold-reads](cold-reads.md): Keeping disk reads out of Raft's loop.
- [background-work](background-work.md): One share of the machine for all background work.
- [sharing-a-node](sharing-a-node.md): Limiting what one client can take from a node.
- [garbage-of-large-contents](garbage-of-large-contents.md): Why a node took 2 GiB under large contents.
- [shedding-late-calls](shedding-late-calls.md): An overload from callers that give up.
- [notices-in-an-overload](notices-in-an-overload.md): Why a few callers waited over 30 s on starved nodes, and what is left.
- [failover-under-load](failover-under-load.md): Deputies, catching up from the segments, and a node that wakes.
- [packets-of-a-crowd](packets-of-a-crowd.md): A returning fleet that runs out of packets, and a status in time.
- [starved-machines](starved-machines.md): A suspected regression on starved machines, with old and new builds crossed.

## Storage

- [contents-in-segments](contents-in-segments.md): Why contents stay where the log wrote them.
- [checkpoints](checkpoints.md): Writing far fewer rows than commits.
- [retention](retention.md): Dropping replaced contents, and keeping every verdict.
- [history-retention](history-retention.md): Dropping verdicts, so that replicas still decide alike.
- [late-retention](late-retention.md): Catching up with a retention that is set late.
- [dangling-pointers](dangling-pointers.md): Segments that were deleted while heads pointed into them.
- [disk-reserve](disk-reserve.md): What a node does as its disk fills.
- [copy-without-room](copy-without-room.md): Restarting a copy that has run out of space.
- [quotas](quotas.md): Limits on each client's live bytes and growth.
- [residual-faults](residual-faults.md): Five suspected faults in storage, and which were real.
- [reading-records](reading-records.md): A cursor over all records, and its gaps.
- [old-questions](old-questions.md): Old IDs and long histories.

## Repair and disasters

- [repair-speed](repair-speed.md): Repairing a replica beside live traffic.
- [failed-replicas](failed-replicas.md): Why one replica's failure does not stop its node.
- [scrubbing](scrubbing.md): Finding damage, and merging what each replica has left.
- [damage-everywhere](damage-everywhere.md): Recovering when every replica is damaged.
- [last-copies](last-copies.md): Never deleting what may be the last copy.
- [accepting-a-loss](accepting-a-loss.md): Ending a shard's refusal by starting from a backup.
- [rehearsals](rehearsals.md): Why a rehearsed restore has a CA of its own.
- [root-key-after-a-restore](root-key-after-a-restore.md): Which root key a restore uses.
- [salvaging-past-holes](salvaging-past-holes.md): How a salvage goes past unreadable records, and why values are written twice.
- [telling-every-name](telling-every-name.md): Where acknowledgements of a loss are kept.
- [ending-a-cluster](ending-a-cluster.md): A restore retires the old anchors, and takes its date once.
- [heads-from-records](heads-from-records.md): Heads as a cache of the records, and which repairs went.
- [parallel-backups](parallel-backups.md): Backups and restores that take shards side by side.
- [archive](archive.md): One signed chain of pages, and what can be hidden from it.
- [buckets](buckets.md): Objects that are only created, and writes whose replies were lost.
- [restoring-an-archive](restoring-an-archive.md): What the admin is told, and what the test of a total loss found.
- [what-a-salvage-reads](what-a-salvage-reads.md): Every place in which a salvage looks for data.
- [archive-throughput](archive-throughput.md): Reading a shard ahead, annexes, compression, and the reader's memory.

## Changing and running a cluster

- [membership](membership.md): Changing a group's members.
- [splitting](splitting.md): Splitting a shard.
- [new-addresses](new-addresses.md): Moving a cluster to new addresses.
- [feature-levels](feature-levels.md): Running two releases together during an upgrade.
- [observing](observing.md): Metrics, logs and the status page.
- [daemons-and-their-surroundings](daemons-and-their-surroundings.md): Daemons with slow readers, odd files and containers.
- [warnings-and-defaults](warnings-and-defaults.md): Replacing the manual's warnings with safe defaults.
- [operators-manual](operators-manual.md): Organising the operator's manual by task.
- [earlier-releases](earlier-releases.md): Every change of the second and third releases.

## Identity and secrets

- [revocation](revocation.md): Keeping a revoked client out on every node.
- [register](register.md): The register of enrolled names and their rights.
- [root-key](root-key.md): Changing the root key.
- [replacing-the-ca](replacing-the-ca.md): Replacing a leaked CA while appliances are served.
- [halt-detail](halt-detail.md): What a halted shard tells whom.
- [access-log](access-log.md): The register as one chain of numbered changes, for a million names.
- [keys-from-a-command](keys-from-a-command.md): Keeping the root keys and the CA's key off every disk.
- [admin-log](admin-log.md): Why the admin log is the access log.
- [keys-in-a-tpm](keys-in-a-tpm.md): P-256 keys, and how the agent keeps one in a TPM.
- [joining](joining.md): Tokens, the online issuer, and renewals that don't grow the access log.

## Fleets

- [watching](watching.md): Why the client's node holds a watch, and answers once.
- [agent](agent.md): What the agent records, and when.
- [agent-reports](agent-reports.md): Agents' reports, and waves that stop.
- [rollout](rollout.md): The first release's rollouts, which kept no record.
- [rollout-record](rollout-record.md): A rollout's record, and reverting it.
- [rollout-neighbours](rollout-neighbours.md): A first wave with a narrow prefix.
- [audit](audit.md): Auditing with evidence that doesn't come from the receipt.
- [rollout-plan](rollout-plan.md): A rollout as one stored plan.
- [differences](differences.md): Sending an agent only what has changed, and a cheaper report.
- [going-back](going-back.md): A new version is on trial, and the agent goes back by itself.
- [last-contact](last-contact.md): Nodes record each agent's last contact, and tell clones from reconnects.
- [absent-appliances](absent-appliances.md): Waves record who was off, need one success each, and can be watched.
- [revert-speed](revert-speed.md): Reverting a million objects with two calls each.

## Testing

- [audit-of-the-tests](audit-of-the-tests.md): Which changed or deleted tests had become looser, and what was put back.
- [simulator](simulator.md): The simulator, and what it has found.
- [history-checker](history-checker.md): The history checker, and faults on real processes.
- [any-schedule](any-schedule.md): Making scripted cases pass with any seed.
- [fixtures](fixtures.md): Fixtures that later releases can open.
- [power-cuts](power-cuts.md): Power cuts on real machines.
- [quick-ci](quick-ci.md): Running the tests side by side.
- [plain-layout](plain-layout.md): What was split by subject, and what was not.

## Measurements

- [baseline](baseline.md): The first commit that did the main job, which later ones are measured against.
- [load-generator](load-generator.md): One load generator for Ledgerlock and its peers.
- [valkey](valkey.md): Valkey as a peer, and a second look at PostgreSQL.
- [first-release-against-peers](first-release-against-peers.md): The first release's published figures, which did not repeat.
- [measurements-of-operations](measurements-of-operations.md): What each operation cost when it was built.
- [watching-measured](watching-measured.md): Watches and listings, with up to 60,000 watchers.
- [scale-out](scale-out.md): What broke on many machines.
- [first-release-at-scale](first-release-at-scale.md): The first release's figures on many machines.
- [separate-machines](separate-machines.md): The slowest commits when each server has its own machine.
- [thousand-machines](thousand-machines.md): The drill on 500 machines, and its rehearsals.
- [peers-as-a-fleet](peers-as-a-fleet.md): Valkey, PostgreSQL, NATS and etcd with 60,000 mutual TLS clients.
- [the-load](the-load.md): A real overload, text, and what the load itself costs.
- [figures-of-0.5](figures-of-0.5.md): What the fixes of 0.5 cost.
- [figures-of-earlier-releases](figures-of-earlier-releases.md): The figures of the second and third releases.
- [return-of-a-million](return-of-a-million.md): 900,000 appliances return, with a site down.
- [second-release-at-scale](second-release-at-scale.md): Earlier releases on up to 48 nodes, and with 50 million records.

## Open bugs

- [access-log-only-grows](bugs/access-log-only-grows.md): The access log only grows.
- [added-nodes-free-no-space](bugs/added-nodes-free-no-space.md): A node that gives up some of its replicas frees little space.
- [any-writer-reaches-a-plans-root](bugs/any-writer-reaches-a-plans-root.md): Any writer that knows a rollout's ID can take it before it has a plan, and learn its prefix afterwards.
- [broken-link-beside-lossy-node](bugs/broken-link-beside-lossy-node.md): A broken link beside a node that loses packets stalls a shard.
- [chmod-or-snapshot-closes-writes](bugs/chmod-or-snapshot-closes-writes.md): A `chmod -R` or a hard-link copy of the state directory closes a running write.
- [commits-total-misses-restart](bugs/commits-total-misses-restart.md): `commits_total` misses the commits of a leader that restarts before it applies them.
- [compaction-sets-needed-store-aside](bugs/compaction-sets-needed-store-aside.md): A compaction that meets damage sets the store aside, though the quorum needs it.
- [confirmed-restore-lacks-a-change](bugs/confirmed-restore-lacks-a-change.md): A restore can lack a revocation or a loss of which no record is left.
- [cut-off-agent-goes-back-to-lost-version](bugs/cut-off-agent-goes-back-to-lost-version.md): An agent that is cut off can go back to a version that the cluster has lost meanwhile.
- [cut-off-node-answers-revoked-archiver](bugs/cut-off-node-answers-revoked-archiver.md): A node that is cut off answers a revoked archiver's poll that has no news.
- [default-quota-lets-a-disk-fill](bugs/default-quota-lets-a-disk-fill.md): Under the defaults, one client can fill a disk in about eight days.
- [early-rotation-has-no-list](bugs/early-rotation-has-no-list.md): A replacement of the CA that release 0.3 began serves every client of the old CA.
- [full-node-needs-upgraded-peers](bugs/full-node-needs-upgraded-peers.md): Deleting objects does not free a full node while its peers run release 0.4.
- [grown-cluster-never-balances](bugs/grown-cluster-never-balances.md): `shard list --wait` waits for a split or a move that has no room.
- [late-cut-strands-appliance](bugs/late-cut-strands-appliance.md): A change that cuts the link late strands its appliance, despite `--confirm-within`.
- [live-disk-keeps-old-wraps](bugs/live-disk-keeps-old-wraps.md): A live disk keeps keys under a root key that has been given up.
- [manifests-damaged-on-every-replica](bugs/manifests-damaged-on-every-replica.md): A hole in every replica's manifest stops the shard.
- [old-profile-outlives-its-ca](bugs/old-profile-outlives-its-ca.md): An appliance whose profile is from a replaced CA can be shut out.
- [old-profile-trusts-the-stolen-ca](bugs/old-profile-trusts-the-stolen-ca.md): A replaced CA's thief can pose as a node to an appliance with an old profile.
- [outage-rejects-good-version](bugs/outage-rejects-good-version.md): An outage that ends just after the agent has gone back gets a good version rejected.
- [overload-misses-callers-without-deadline](bugs/overload-misses-callers-without-deadline.md): An overload does not hold back callers that give up without stating a deadline.
- [pause-under-load-stalls-calls](bugs/pause-under-load-stalls-calls.md): A node's fault under heavy load stalls calls for many seconds.
- [prefix-covers-later-neighbour](bugs/prefix-covers-later-neighbour.md): A prefix without a separator covers a neighbour that is enrolled later.
- [reconcile-takes-old-programs-cursor](bugs/reconcile-takes-old-programs-cursor.md): `reconcile` skips the versions that a gateway of release 0.3 has committed.
- [removed-node-keeps-its-keys](bugs/removed-node-keeps-its-keys.md): A removed node's folder keeps the root keys, and its signatures verify.
- [repair-needs-room-for-a-copy](bugs/repair-needs-room-for-a-copy.md): A replica that must replace its store waits until the disk has room for both.
- [replaced-cluster-resumes-out-of-reach](bugs/replaced-cluster-resumes-out-of-reach.md): A replaced cluster with auto_resume resumes where its successor can't reach it.
- [restore-overlooks-another](bugs/restore-overlooks-another.md): A restore overlooks an earlier one if nothing that it can reach knows of it.
- [resume-gives-up-on-slow-syncs](bugs/resume-gives-up-on-slow-syncs.md): `resume --confirm` gives up if the anchors' syncs take over a second.
- [returning-fleet-fills-the-network](bugs/returning-fleet-fills-the-network.md): A returning fleet that fills the network costs shards their leaders.
- [reverted-version-returns](bugs/reverted-version-returns.md): The agent tries a reverted version again if a later one fails.
- [revoke-waits-for-a-shard-that-is-down](bugs/revoke-waits-for-a-shard-that-is-down.md): `revoke` does not finish while any shard is down.
- [root-change-forgets-lost-issuer](bugs/root-change-forgets-lost-issuer.md): After a restore, a change of the root key shuts out renewed appliances that are still off.
- [salvage-cannot-see-a-version-without-a-trace](bugs/salvage-cannot-see-a-version-without-a-trace.md): A salvage can't keep a head whose row, record and request are all gone.
- [salvage-counts-unanchored-write](bugs/salvage-counts-unanchored-write.md): Without the anchors, a salvage can apply an entry that never committed.
- [shell-loop-starves](bugs/shell-loop-starves.md): A distant shell loop of `get` and `commit --expect` never won.
- [slow-failover-when-all-are-slow](bugs/slow-failover-when-all-are-slow.md): When all disks or links are slow, a failover takes tens of seconds.
- [slow-node-keeps-its-shards](bugs/slow-node-keeps-its-shards.md): A node that loses packets was late to give up its shards.
- [small-disk-node-stays-out](bugs/small-disk-node-stays-out.md): A node with a very small disk now and then fails to return after a retention.
- [starved-nodes-get-new-handshakes](bugs/starved-nodes-get-new-handshakes.md): Clients of starved nodes add handshakes to an overload.
- [starved-nodes-leave-callers-in-doubt](bugs/starved-nodes-leave-callers-in-doubt.md): On starved nodes, an overload leaves some callers in doubt for over 30 s.
- [status-takes-slowness-for-failure](bugs/status-takes-slowness-for-failure.md): If every disk is very slow, `status` doubts working shards and links.
- [stolen-ca-gets-a-made-up-loss](bugs/stolen-ca-gets-a-made-up-loss.md): A replaced CA's thief can have a made-up version called lost.
- [strict-passes-beside-fresh-anchor-stall](bugs/strict-passes-beside-fresh-anchor-stall.md): `status --strict` passes for a moment after an anchor has stalled.
- [token-takes-unregistered-name](bugs/token-takes-unregistered-name.md): A token's holder can take a name that the cluster has never heard of.
- [write-of-another-directory-passes-reconcile](bugs/write-of-another-directory-passes-reconcile.md): `reconcile` does not stop a running write that uses another state directory.

## Fixed bugs

- [abort-by-regional-profile-says-aborted](bugs/abort-by-regional-profile-says-aborted.md): A regional profile's abort said "aborted" for the whole prefix.
- [abort-of-lost-plan-says-final](bugs/abort-of-lost-plan-says-final.md): An abort said that it was final, though a loss had taken the plan.
- [abort-refused-over-quota](bugs/abort-refused-over-quota.md): A rollout that ran into its quota could be neither aborted nor reverted by its author.
- [abort-refused-when-short-of-space](bugs/abort-refused-when-short-of-space.md): A rollout that had filled the disks could not be aborted.
- [abort-takes-silence-for-no-rollout](bugs/abort-takes-silence-for-no-rollout.md): An abort that got no answer said that there was no such rollout.
- [abort-trails-a-running-rollout](bugs/abort-trails-a-running-rollout.md): An abort never caught a rollout that ran at full speed.
- [aborted-revert-commits](bugs/aborted-revert-commits.md): A revert that was aborted just after it began still committed.
- [absent-appliance-current-after-loss](bugs/absent-appliance-current-after-loss.md): After a loss, an appliance that was out of touch was shown as current.
- [accept-loss-acknowledges-unseen-loss](bugs/accept-loss-acknowledges-unseen-loss.md): An admin who accepted one shard's loss was never told of another's.
- [accept-loss-ends-serving-shard](bugs/accept-loss-ends-serving-shard.md): With one link down, `accept-loss` ended a shard that served.
- [accept-loss-refused-by-newer-map](bugs/accept-loss-refused-by-newer-map.md): `accept-loss` failed if the map changed while it verified the backup.
- [accept-loss-starved-by-map-changes](bugs/accept-loss-starved-by-map-changes.md): `accept-loss` never finished while a script enrolled appliances.
- [accept-loss-waits-on-read-only-nodes](bugs/accept-loss-waits-on-read-only-nodes.md): `accept-loss` never ended while nodes on read-only disks ran.
- [accepted-loss-stops-archive](bugs/accepted-loss-stops-archive.md): After an accepted loss, healthy shards' new commits could not be restored while another shard refused.
- [accepted-loss-vetoes-resume](bugs/accepted-loss-vetoes-resume.md): After an accepted loss, resume refused an intact cluster.
- [added-segment-deleted-unsearched](bugs/added-segment-deleted-unsearched.md): A segment that an operator puts into a current log is deleted unsearched.
- [admin-stays-on-cut-off-node](bugs/admin-stays-on-cut-off-node.md): Admin commands stayed on a node that was cut off.
- [admins-change-names-no-map](bugs/admins-change-names-no-map.md): Of two sets that were added at once, the second moved the first one's anchors.
- [agent-copies-contents-to-its-state](bugs/agent-copies-contents-to-its-state.md): The agent copied the file's contents to its state directory, which may be less well protected.
- [agent-dotdot-keeps-another-file](bugs/agent-dotdot-keeps-another-file.md): With `..` after a link, the agent kept another file, and reported it as applied.
- [agent-forgets-record-after-link-change](bugs/agent-forgets-record-after-link-change.md): After a link on its path changed, the agent lost its record and its lock.
- [agent-goes-back-past-applied-version](bugs/agent-goes-back-past-applied-version.md): A version that failed soon after another took the agent back by two.
- [agent-hook-loops-on-moved-file](bugs/agent-hook-loops-on-moved-file.md): A hook that moved its file aside and back ran for ever.
- [agent-installs-lost-version](bugs/agent-installs-lost-version.md): The agent installed a version that it had just reported as lost.
- [agent-keeps-renewal-to-itself](bugs/agent-keeps-renewal-to-itself.md): The agent kept the renewal of a read-only profile from other programs.
- [agent-misses-edit-in-place](bugs/agent-misses-edit-in-place.md): The agent missed an edit that kept its file's size and time.
- [agent-no-file-while-head-fails-check](bugs/agent-no-file-while-head-fails-check.md): A canary that restarted while the head failed its check never got its last good version back.
- [agent-no-put-back-during-check](bugs/agent-no-put-back-during-check.md): While a check ran, the agent left a deleted file so.
- [agent-no-put-back-while-hook-fails](bugs/agent-no-put-back-while-hook-fails.md): While its hook was failing, the agent left a deleted file so for minutes.
- [agent-record-bit-stops-updates](bugs/agent-record-bit-stops-updates.md): One flipped bit in the agent's record stopped its updates for good.
- [agent-report-stays-lost](bugs/agent-report-stays-lost.md): A running agent never repeated a report that a loss took.
- [agent-rewinds-file-after-state-restore](bugs/agent-rewinds-file-after-state-restore.md): After its state was restored, the agent put an older version into the file.
- [agent-wont-start-on-dangling-link](bugs/agent-wont-start-on-dangling-link.md): The agent would not start on a link whose target was missing.
- [all-slow-test-counts-noise](bugs/all-slow-test-counts-noise.md): The test of slow anchors counted the disks' chance as a fault.
- [altered-segment-shows-no-lag](bugs/altered-segment-shows-no-lag.md): The archiver reported no lag for a base with an altered segment.
- [anchor-add-repeat-writes-no-folders](bugs/anchor-add-repeat-writes-no-folders.md): A killed `anchor add` could not be finished by repeating it.
- [anchor-exits-on-unreadable-records](bugs/anchor-exits-on-unreadable-records.md): An anchor with a bad sector in one file of records never started.
- [anchor-exits-on-unreadable-witness](bugs/anchor-exits-on-unreadable-witness.md): An anchor with a bad sector in its witness file never started.
- [answer-to-an-earlier-copy-wastes-a-turn](bugs/answer-to-an-earlier-copy-wastes-a-turn.md): A turn ran out because its writer ignored the answer to an earlier copy.
- [any-abort-stops-other-regions](bugs/any-abort-stops-other-regions.md): Any writer could stop other regions' runs with the mark of an abort.
- [applied-row-bit-makes-store-useless](bugs/applied-row-bit-makes-store-useless.md): One flipped bit in the row that names a store's last entry made all of that store useless.
- [archive-drops-last-intact-copy](bugs/archive-drops-last-intact-copy.md): An archive could drop the last intact copy of a version.
- [archive-lag-starts-again-at-zero](bugs/archive-lag-starts-again-at-zero.md): An archiver that restarted during an outage reported a lag near zero.
- [archive-lag-takes-silence-for-no-news](bugs/archive-lag-takes-silence-for-no-news.md): The archive's lag took a leader's silence for no news.
- [archive-scenario-hides-its-failure](bugs/archive-scenario-hides-its-failure.md): The archive's fault scenario panicked, and hid an earlier failure.
- [archive-unreadable-after-ca-rotation](bugs/archive-unreadable-after-ca-rotation.md): Replacing the CA could make the whole archive unreadable.
- [archiver-feeds-a-base-that-no-restore-takes](bugs/archiver-feeds-a-base-that-no-restore-takes.md): An archiver could keep a base current that no restore would take.
- [archiver-writes-past-lost-segments](bugs/archiver-writes-past-lost-segments.md): The archiver wrote past lost segments, and reported no lag.
- [audit-calls-unchecked-sound](bugs/audit-calls-unchecked-sound.md): An audit called sound what it had not checked.
- [audit-never-names-unreadable-version](bugs/audit-never-names-unreadable-version.md): `audit` waited on an unreadable version, and never named it.
- [auto-resume-forgets-its-refusal](bugs/auto-resume-forgets-its-refusal.md): auto_resume went ahead once the evidence against it had gone.
- [background-work-takes-most-commits](bugs/background-work-takes-most-commits.md): Background work can take over two thirds of a writer's commits.
- [backup-of-restored-cluster-refused](bugs/backup-of-restored-cluster-refused.md): `accept-loss` refused a restored cluster's own backup.
- [backup-to-url-stays-local](bugs/backup-to-url-stays-local.md): A backup to a URL is written to a local directory.
- [backup-with-fast-clock-cannot-be-restored](bugs/backup-with-fast-clock-cannot-be-restored.md): A backup taken on a fast clock could not be restored.
- [bad-sector-on-leader-hangs-reads](bugs/bad-sector-on-leader-hangs-reads.md): A bad sector on the leader made an object unreadable until the next scrub.
- [bad-sector-replica-never-repairs](bugs/bad-sector-replica-never-repairs.md): A bad sector under an old receipt kept a replica out for good.
- [begun-base-is-ignored-after-damage](bugs/begun-base-is-ignored-after-damage.md): A restore ignored a base that had been begun before the old one was damaged.
- [block-snapshots-of-every-anchor](bugs/block-snapshots-of-every-anchor.md): Block snapshots of the nodes and too many anchors look like a restart.
- [bookmark-misjudges-dropped-records](bugs/bookmark-misjudges-dropped-records.md): A history retention could hide a rollback from a follower, or pass for one.
- [bursty-upload-loses-its-connection](bugs/bursty-upload-loses-its-connection.md): An upload that arrived in bursts lost its connection.
- [busy-gateway-refuses-reconciled-object](bugs/busy-gateway-refuses-reconciled-object.md): A gateway at its limit of connections refused a reconciled object for good.
- [busy-object-never-recovers](bugs/busy-object-never-recovers.md): After one short stall, a busy object never committed again.
- [ca-replaced-by-old-list-of-machines](bugs/ca-replaced-by-old-list-of-machines.md): `keys ca rotate` could make a CA that left out a new node.
- [ca-retire-misses-old-clients](bugs/ca-retire-misses-old-clients.md): `keys ca retire` shut out connected appliances without `--force`.
- [ca-rotate-breaks-old-anchors](bugs/ca-rotate-breaks-old-anchors.md): `keys ca rotate` went ahead with anchors of the first release.
- [ca-rotation-trusts-the-network](bugs/ca-rotation-trusts-the-network.md): A replaced CA's thief keeps some access.
- [ca-status-goes-by-old-map](bugs/ca-status-goes-by-old-map.md): `keys ca status` left out a node.
- [ca-test-left-a-client-open](bugs/ca-test-left-a-client-open.md): The test of a leaked CA left a client open.
- [cancelled-open-keeps-its-turn](bugs/cancelled-open-keeps-its-turn.md): A cancelled Open holds its object for a turn.
- [cancelled-split-keeps-its-store](bugs/cancelled-split-keeps-its-store.md): The store of a cancelled split stayed for ever if its node stopped before deleting it.
- [cannot-go-back-after-accepted-loss](bugs/cannot-go-back-after-accepted-loss.md): A node that was added after an accepted loss could not go back to release 0.4.
- [capped-anchor-named-on-and-off](bugs/capped-anchor-named-on-and-off.md): The status was late to name an anchor with few fsyncs a second.
- [changed-object-counts-as-unchanged](bugs/changed-object-counts-as-unchanged.md): An object that had changed since the plan counted as unchanged.
- [child-values-damaged-stops-shard](bugs/child-values-damaged-stops-shard.md): Damaged values made all of a child's store useless.
- [childs-entry-called-committed-unanchored](bugs/childs-entry-called-committed-unanchored.md): In one simulated run, a new shard's entry is called committed before a majority has anchored it.
- [chosen-canaries-skip-the-gate](bugs/chosen-canaries-skip-the-gate.md): Waves went on to the whole fleet after chosen canaries had all gone down.
- [clean-restarts-reject-good-version](bugs/clean-restarts-reject-good-version.md): Three restarts rejected a good version, with the link up all the time.
- [client-returns-to-useless-node](bugs/client-returns-to-useless-node.md): A client kept coming back to a node that could not serve.
- [client-without-proof-not-told-of-loss](bugs/client-without-proof-not-told-of-loss.md): A client that holds no proof is not told of an accepted loss.
- [clients-shows-live-name-as-revoked](bugs/clients-shows-live-name-as-revoked.md): `clients` showed a name as revoked while it committed.
- [clone-erases-a-failure](bugs/clone-erases-a-failure.md): A clone's success replaced a canary's failure.
- [close-hangs-on-shared-state](bugs/close-hangs-on-shared-state.md): Close hung while another process had the state directory.
- [closed-base-hides-healthy-shards](bugs/closed-base-hides-healthy-shards.md): A closed base hid the healthy shards' later commits.
- [closed-client-error-does-not-match](bugs/closed-client-error-does-not-match.md): A closed client's error was not always ErrClientClosed.
- [closed-commits-hold-the-object](bugs/closed-commits-hold-the-object.md): Commits that are closed again and again hold up an object's other writers.
- [cold-anchors-hide-another-set](bugs/cold-anchors-hide-another-set.md): Anchors that were put back hid a later set from a restore.
- [combine-drops-contents-the-backup-has](bugs/combine-drops-contents-the-backup-has.md): `backup combine` left out contents that the other backup had.
- [combine-drops-unborn-child](bugs/combine-drops-unborn-child.md): A combined backup left out a child whose split had not ended.
- [combine-ignores-backup-from-before-split](bugs/combine-ignores-backup-from-before-split.md): `backup combine` left a hole that a backup from before a split could fill.
- [combine-ignores-lenders-log](bugs/combine-ignores-lenders-log.md): `backup combine` left a hole unfilled if the other backup had those commits only in its log.
- [combine-prefers-parent-over-child](bugs/combine-prefers-parent-over-child.md): `backup combine` replaced a child's part with its parent's older one.
- [commit-closed-without-its-reseal](bugs/commit-closed-without-its-reseal.md): A running `Commit` was closed as `key_retired` without its one reseal.
- [commit-takes-rollouts-intent](bugs/commit-takes-rollouts-intent.md): A first commit took an interrupted rollout's intent for its own.
- [commits-total-misses-failover](bugs/commits-total-misses-failover.md): `commits_total` lost commits at a failover.
- [compression-leaks-by-default](bugs/compression-leaks-by-default.md): Compression and differences could give a secret away under the default settings.
- [concurrent-deletes-both-commit](bugs/concurrent-deletes-both-commit.md): Two delete commands both deleted one object.
- [concurrent-slow-puts-starve](bugs/concurrent-slow-puts-starve.md): Several Puts that share a slow link starve.
- [confirmed-acknowledgement-is-not-stored](bugs/confirmed-acknowledgement-is-not-stored.md): `AcknowledgeLoss` returned before its acknowledgement was stored.
- [confirmed-move-is-copy-after-upgrade](bugs/confirmed-move-is-copy-after-upgrade.md): A move that the second release confirmed counted as a copy at the next upgrade.
- [conflict-ends-backup](bugs/conflict-ends-backup.md): A bucket's answer of a passing conflict ends a backup.
- [copied-entries-fill-the-disk](bugs/copied-entries-fill-the-disk.md): The entries of a copy filled a follower's disk for good.
- [copy-deletes-unread-log](bugs/copy-deletes-unread-log.md): A copy during read errors deleted the log that had the last copy.
- [copy-over-first-release-anchor](bugs/copy-over-first-release-anchor.md): A copy that undoes a run of the first release leaves no trace on an anchor.
- [create-in-second-run-says-moved](bugs/create-in-second-run-says-moved.md): A second run called an untouched, deleted object "moved".
- [cursor-test-damaged-one-copy](bugs/cursor-test-damaged-one-copy.md): A test of `reconcile` damaged only one copy of a head.
- [damaged-deletion-is-deleted-again](bugs/damaged-deletion-is-deleted-again.md): A deleted object was deleted again if its deletion's request was damaged.
- [damaged-deletions-hide-contents](bugs/damaged-deletions-hide-contents.md): A damaged table of deletions hid intact contents.
- [damaged-drop-swallows-later-change](bugs/damaged-drop-swallows-later-change.md): A flipped bit in the state directory revived an intent that had been told.
- [damaged-header-commits-twice](bugs/damaged-header-commits-twice.md): One bit in the state directory's header made a repeated line commit twice.
- [damaged-intent-commits-twice](bugs/damaged-intent-commits-twice.md): A flipped bit in an intent made a repeated line commit twice.
- [damaged-label-swallows-later-change](bugs/damaged-label-swallows-later-change.md): A flipped bit in a label, or in a drop that was set aside, revived an intent.
- [damaged-record-salvages-nothing](bugs/damaged-record-salvages-nothing.md): A damaged record or key in a shard's last store made a salvage take nothing.
- [damaged-store-not-deleted](bugs/damaged-store-not-deleted.md): Deleting a store that was aside could fail with "directory not empty".
- [damaged-table-hides-earlier-records](bugs/damaged-table-hides-earlier-records.md): A damaged table hid the intact records before it.
- [days-wrapper-hides-bare-minutes](bugs/days-wrapper-hides-bare-minutes.md): A wrapper for durations turned off the check for months.
- [dead-calls-clog-the-uplink](bugs/dead-calls-clog-the-uplink.md): Calls that had timed out were still uploaded.
- [dead-node-is-replaced-by-full-one](bugs/dead-node-is-replaced-by-full-one.md): Removing a dead node never ended, since its replica was sent to a full one.
- [dead-node-is-replaced-by-one-without-inodes](bugs/dead-node-is-replaced-by-one-without-inodes.md): A dead node's replicas were sent to a node without inodes.
- [dead-spare-hides-from-site-commands](bugs/dead-spare-hides-from-site-commands.md): Status takes a lost site's dead, empty node for its replacement.
- [delete-refuses-damaged-object](bugs/delete-refuses-damaged-object.md): `delete` refused an object whose contents were damaged.
- [delete-with-id-stays-unknown](bugs/delete-with-id-stays-unknown.md): A repeated `delete --id` stayed unknown once another client had deleted the object.
- [deleted-objects-never-free-full-node](bugs/deleted-objects-never-free-full-node.md): Deleting objects never freed a full node.
- [deletion-passes-for-a-reverts](bugs/deletion-passes-for-a-reverts.md): A plain deletion under a rollout's ID can pass for a revert's.
- [departed-clone-speaks-for-appliance](bugs/departed-clone-speaks-for-appliance.md): A clone that had left still spoke for a held appliance.
- [different-records-damaged-livelock](bugs/different-records-damaged-livelock.md): Retries that met different damaged records kept every repair from finishing.
- [distant-compare-and-commit-starves](bugs/distant-compare-and-commit-starves.md): A distant loop of Head and Commit starves.
- [distant-rollout-takes-more-round-trips](bugs/distant-rollout-takes-more-round-trips.md): A distant client's rollout takes more round trips than it should.
- [downgraded-node-applies-differently](bugs/downgraded-node-applies-differently.md): Replicas differed after a node was put back to the first release.
- [dropped-contents-called-damaged](bugs/dropped-contents-called-damaged.md): Contents that a retention dropped can be reported as damaged.
- [dry-run-counts-too-old-as-to-commit](bugs/dry-run-counts-too-old-as-to-commit.md): A dry run said "6 to commit" for an ID that could never commit.
- [earlier-expiry-drops-gained-rights](bugs/earlier-expiry-drops-gained-rights.md): A renewal with more rights was dropped if it expired earlier.
- [earlier-false-when-intent-resent](bugs/earlier-false-when-intent-resent.md): Earlier was false for the verdict of a resent intent.
- [edit-becomes-good-after-full-disk](bugs/edit-becomes-good-after-full-disk.md): After going back on a full disk, the agent could take an edit for the good contents.
- [edits-stay-after-first-version-fails](bugs/edits-stay-after-first-version-fails.md): After a first version had failed, edits stayed, even after `local release`.
- [empty-loss-hides-what-it-gave-up](bugs/empty-loss-hides-what-it-gave-up.md): A loss that went on from an empty shard hid what it had given up.
- [empty-loss-strands-cursors](bugs/empty-loss-strands-cursors.md): A loss that left nothing of a restored shard looked like a rollback to every cursor.
- [enrolled-name-logged-as-unregistered](bugs/enrolled-name-logged-as-unregistered.md): A wiped node logged enrolled clients as unregistered.
- [exit-4-after-visible-drop-commits-twice](bugs/exit-4-after-visible-drop-commits-twice.md): A line whose drop could not be synced asked to be repeated, and then committed twice.
- [expired-certificate-stays-served](bugs/expired-certificate-stays-served.md): An expired certificate went on committing.
- [failed-backup-deletes-finished-one](bugs/failed-backup-deletes-finished-one.md): A backup that gave up deleted another's finished backup.
- [failed-change-after-outage-goes-back-two](bugs/failed-change-after-outage-goes-back-two.md): A change that fails just after an outage takes the agent back two versions.
- [failed-drop-beside-waiting-line-both-win](bugs/failed-drop-beside-waiting-line-both-win.md): Two lines with one --expect both succeeded if the first could not drop its intent.
- [failed-hook-after-hold-goes-back-to-snapshot](bugs/failed-hook-after-hold-goes-back-to-snapshot.md): A failed hook after a release went back to a snapshot's version.
- [failed-replica-retried-late](bugs/failed-replica-retried-late.md): A shard stayed down long after its stores were mended.
- [failed-rotate-ends-tokens](bugs/failed-rotate-ends-tokens.md): A replacement of the CA that could not write its key ended every token.
- [failed-save-fills-disk-for-good](bugs/failed-save-fills-disk-for-good.md): A client filled a small disk with its own garbage.
- [failing-chunk-holds-up-mending](bugs/failing-chunk-holds-up-mending.md): Contents that a peer was slow to read kept all others from being mended.
- [fast-clock-restore-second-verdict](bugs/fast-clock-restore-second-verdict.md): A fast clock at one restore gave a second verdict at the next.
- [fault-scenarios-share-a-full-machine](bugs/fault-scenarios-share-a-full-machine.md): A fault scenario failed under the race detector, beside the simulated tests.
- [finish-upgrade-claims-too-much](bugs/finish-upgrade-claims-too-much.md): `finish-upgrade` claimed more than it had checked.
- [finish-upgrade-excuses-unfinished-loss](bugs/finish-upgrade-excuses-unfinished-loss.md): Finishing an upgrade excused every name from a loss that had yet to be released.
- [first-folders-start-an-empty-cluster](bugs/first-folders-start-an-empty-cluster.md): The folders that init wrote start a second, empty cluster.
- [first-id-after-restore-is-too-old](bugs/first-id-after-restore-is-too-old.md): After a spell of slow disks, a restored cluster's first ID was too old.
- [first-id-on-slow-disks-is-too-old](bugs/first-id-on-slow-disks-is-too-old.md): On slow disks, an ID from before a restored cluster's first write is too old.
- [first-narrow-run-says-moved](bugs/first-narrow-run-says-moved.md): `--create` under a narrow prefix could never make a deleted object again.
- [first-release-rollout-hotfix-overwritten](bugs/first-release-rollout-hotfix-overwritten.md): A rollout that the first release began elsewhere could overwrite a hotfix.
- [first-start-that-misses-a-set](bugs/first-start-that-misses-a-set.md): A set that missed the first start's word could never be started.
- [flipped-bit-on-half-full-disk](bugs/flipped-bit-on-half-full-disk.md): On disks that were over half full, the scrub's findings stopped the shard.
- [follower-reports-for-an-appliance](bugs/follower-reports-for-an-appliance.md): A client that might only follow the fleet could report for any appliance.
- [forged-join-outlives-ca](bugs/forged-join-outlives-ca.md): A thief's client could outlive the replacement of a stolen CA.
- [found-anchor-races-with-a-start](bugs/found-anchor-races-with-a-start.md): A node could record an anchor's new address before it was ready to make calls.
- [four-broken-rules-were-masked](bugs/four-broken-rules-were-masked.md): Four broken rules survived their tests.
- [full-archive-is-never-pruned](bugs/full-archive-is-never-pruned.md): On a full disk an old base outstayed its retention, so the archive stayed stopped.
- [full-archive-unpruned-after-restore](bugs/full-archive-unpruned-after-restore.md): After a restore, a full archive was never pruned.
- [full-disk-at-sync-ends-node](bugs/full-disk-at-sync-ends-node.md): A node exited if a full disk showed only at the sync.
- [full-disk-cuts-mark-and-proofs](bugs/full-disk-cuts-mark-and-proofs.md): On a full disk, a client cut its marks and newest proofs off its log.
- [full-disk-ends-node](bugs/full-disk-ends-node.md): A store's write that found no space ended the node.
- [full-disk-first-read-fails](bugs/full-disk-first-read-fails.md): On a full disk, reads failed if the state directory did not exist.
- [full-disk-forgets-rejection](bugs/full-disk-forgets-rejection.md): A version that was rejected on a full disk was installed again after a restart.
- [full-disk-reconcile-misses-queued-write](bugs/full-disk-reconcile-misses-queued-write.md): On a full disk, `reconcile` missed a write in the gateway's socket.
- [full-disk-strands-appliance](bugs/full-disk-strands-appliance.md): A version that filled the disk was never taken back.
- [full-followers-refuse-new-leader](bugs/full-followers-refuse-new-leader.md): With two nearly full disks, a new leader left its shard with no service.
- [full-node-waits-for-check-of-04](bugs/full-node-waits-for-check-of-04.md): A full replica waited without end for a check by a peer of release 0.4.
- [full-revocations-block-anchor-replace](bugs/full-revocations-block-anchor-replace.md): Once the revocations were full, a dead anchor could not be replaced.
- [full-revocations-strand-accept-loss](bugs/full-revocations-strand-accept-loss.md): With the revocations full, a loss can't be accepted.
- [full-shard-hides-failed-canary](bugs/full-shard-hides-failed-canary.md): An agent whose report hung still vouched for the old one.
- [full-state-disk-swallows-later-change](bugs/full-state-disk-swallows-later-change.md): A state disk that filled during a commit made it answer a later change.
- [gate-misses-other-runs-and-losses](bugs/gate-misses-other-runs-and-losses.md): A run in waves went on past another run's failures, and past a loss.
- [gateway-cannot-acknowledge-listing](bugs/gateway-cannot-acknowledge-listing.md): The gateway could not acknowledge the loss that its listing had reported.
- [gateway-chunked-writes-block-reads](bugs/gateway-chunked-writes-block-reads.md): Small chunked writes used up the gateway's room.
- [gateway-lost-race-is-409](bugs/gateway-lost-race-is-409.md): The gateway answered a lost If-Match race with 409.
- [gateway-port-can-be-taken](bugs/gateway-port-can-be-taken.md): A local user can take a stopped gateway's port.
- [gateway-reads-hold-unbounded-memory](bugs/gateway-reads-hold-unbounded-memory.md): Reads were not counted against the gateway's 64 MiB.
- [gateway-reads-stay-lost](bugs/gateway-reads-stay-lost.md): A running gateway still answered "lost" after the acknowledgement.
- [gateway-says-404-for-misspelt-resolve](bugs/gateway-says-404-for-misspelt-resolve.md): The gateway answered a resolve on a misspelt object with 404.
- [gateway-told-intent-swallows-next-change](bugs/gateway-told-intent-swallows-next-change.md): A change was reported and never made, after the gateway had told a line's verdict.
- [gateway-waiting-write-gets-400](bugs/gateway-waiting-write-gets-400.md): A write that waited for the gateway's 64 MiB was refused as invalid.
- [gateway-watch-starves-beside-down-shard](bugs/gateway-watch-starves-beside-down-shard.md): The gateway's watch withheld commits while another shard was down.
- [gateway-write-waits-out-reconcile](bugs/gateway-write-waits-out-reconcile.md): A write that waited in the gateway's socket committed after `reconcile`.
- [given-up-reads-are-still-served](bugs/given-up-reads-are-still-served.md): Nodes go on serving reads that their callers have given up.
- [hangup-tests-fail-under-nohup](bugs/hangup-tests-fail-under-nohup.md): The tests of hangups failed under nohup.
- [head-stays-held-back-after-going-back](bugs/head-stays-held-back-after-going-back.md): After going back from a lost version, the agent did not take the surviving head.
- [heads-and-values-damaged](bugs/heads-and-values-damaged.md): One damaged head, and damaged values on the other two replicas, stopped the shard.
- [heads-damaged-in-overlapping-tables](bugs/heads-damaged-in-overlapping-tables.md): Different damaged heads stop a shard if their tables overlap.
- [heads-damaged-on-every-replica](bugs/heads-damaged-on-every-replica.md): One flipped bit in another head on each replica stopped the shard.
- [heads-reopened-on-every-replica](bugs/heads-reopened-on-every-replica.md): Heads that are damaged on every replica can't always be rebuilt.
- [history-retention-never-frees-full-node](bugs/history-retention-never-frees-full-node.md): A history retention never freed a full node.
- [hold-erases-a-failure](bugs/hold-erases-a-failure.md): A hold erased a canary's failure, and its rollout went on.
- [hold-hides-canary-that-crashed](bugs/hold-hides-canary-that-crashed.md): A hold hid a change that had crashed its canary.
- [hold-hides-canary-that-went-back](bugs/hold-hides-canary-that-went-back.md): A hold hid a canary that had gone back.
- [hold-loses-an-edit](bugs/hold-loses-an-edit.md): The agent overwrote a file that had just been held.
- [hold-loses-an-edit-outside-linux](bugs/hold-loses-an-edit-outside-linux.md): Outside Linux, the agent could overwrite an edit that followed `local hold`.
- [hook-outlives-agent-killed-at-its-start](bugs/hook-outlives-agent-killed-at-its-start.md): A hook outlived an agent that was killed just as it began.
- [hook-unkillable](bugs/hook-unkillable.md): A hung hook that the agent could not kill stopped it without a word.
- [hopeless-command-loop-stalls-writers](bugs/hopeless-command-loop-stalls-writers.md): A loop of commands that could not win still got turns.
- [id-file-loop-ends-in-outage](bugs/id-file-loop-ends-in-outage.md): The loop with an ID file gave up if it began in an outage.
- [idle-client-makes-too-old-id](bugs/idle-client-makes-too-old-id.md): A client that had lost its connection made an ID that was too old to tell.
- [idle-client-stranded](bugs/idle-client-stranded.md): An idle client loses the cluster after its node vanishes.
- [inodes-run-out](bugs/inodes-run-out.md): A disk without free inodes went unnoticed, stopped reads, and ended every node.
- [intact-contents-deleted-behind-damage](bugs/intact-contents-deleted-behind-damage.md): A repair deleted the last intact copy of contents that lay behind a damaged neighbour.
- [intent-limit-blocks-its-own-retries](bugs/intent-limit-blocks-its-own-retries.md): At the limit of intents, their own retries were refused.
- [interrupted-restore-skips-survivor-check](bugs/interrupted-restore-skips-survivor-check.md): Ctrl-C made `restore` skip its check for old nodes, and go on.
- [interrupted-root-use-leaves-no-note](bugs/interrupted-root-use-leaves-no-note.md): After an interrupted `keys root use`, a restore went back to the old root key.
- [interrupted-split-keeps-old-wraps](bugs/interrupted-split-keeps-old-wraps.md): A split that a restore has ended keeps keys under an old root key.
- [isolated-node-serves-revoked-staff](bugs/isolated-node-serves-revoked-staff.md): A node that had missed a revocation served the revoked archiver, admin or operator.
- [json-plan-hides-holes](bugs/json-plan-hides-holes.md): `accept-loss --json` showed a salvage with holes as if nothing were missing.
- [kept-ciphertext-blocks-its-retry](bugs/kept-ciphertext-blocks-its-retry.md): A kept ciphertext took the credit that its own retry needed.
- [kept-store-deleted-too-soon](bugs/kept-store-deleted-too-soon.md): A former replica's store was deleted while it could be the last copy.
- [kept-store-never-mends](bugs/kept-store-never-mends.md): Damaged contents were never mended from a store that was kept after a move.
- [killed-node-add-leaves-keys](bugs/killed-node-add-leaves-keys.md): A killed `node add` left a hidden copy of the keys.
- [killed-restore-demands-anchors-that-never-were](bugs/killed-restore-demands-anchors-that-never-were.md): A restore that ends during its last renames can't be repeated without the admin's word.
- [large-commit-stops-shard-on-slow-links](bugs/large-commit-stops-shard-on-slow-links.md): A large commit kept its shard in elections on slow links.
- [large-commit-waits-on-dead-connection](bugs/large-commit-waits-on-dead-connection.md): A large commit waits long on a dead connection.
- [last-store-damaged-salvages-nothing](bugs/last-store-damaged-salvages-nothing.md): A damaged value in a shard's last store makes a salvage take nothing.
- [late-anchor-add-undoes-replacement](bugs/late-anchor-add-undoes-replacement.md): A late copy of the request that added an anchor undid its replacement.
- [late-claim-loses-commit](bugs/late-claim-loses-commit.md): A late claim loses an anchored promise.
- [late-delete-breaks-finished-backup](bugs/late-delete-breaks-finished-backup.md): A late copy of a deletion removed a shard from a finished backup.
- [late-retention-drops-at-once](bugs/late-retention-drops-at-once.md): A retention of `6m` was taken on trust, and dropped months of contents at once.
- [later-versions-erase-a-failure](bugs/later-versions-erase-a-failure.md): Eight later versions erased a canary's failure.
- [later-wave-overwrites-hotfix](bugs/later-wave-overwrites-hotfix.md): A later wave overwrote a hotfix in another directory.
- [layer-brings-back-given-up-ids](bugs/layer-brings-back-given-up-ids.md): A restore from two bases brought back an ID that the archive's own map had given up.
- [learner-in-an-old-term-blocks-a-swap](bugs/learner-in-an-old-term-blocks-a-swap.md): A learner that had missed an election could block the next one.
- [lenders-silence-taken-for-proof](bugs/lenders-silence-taken-for-proof.md): Four more ways to borrow could lose the record of a closed ID.
- [lengthened-retention-still-drops](bugs/lengthened-retention-still-drops.md): A paused node dropped contents under a retention that had been turned off.
- [line-takes-intent-of-line-with-id](bugs/line-takes-intent-of-line-with-id.md): A line took the intent of another that had its own ID.
- [linked-base-is-unseen](bugs/linked-base-is-unseen.md): Behind a linked directory, the archiver reported no lag while a restore found no archive.
- [list-rerun-revives-narrowed-profile](bugs/list-rerun-revives-narrowed-profile.md): Running `enroll --list` again revived a profile that narrowing had ended.
- [listing-loops-without-start-after](bugs/listing-loops-without-start-after.md): A bucket that ignored start-after was listed without end.
- [load-blamed-a-stalled-clients-closure](bugs/load-blamed-a-stalled-clients-closure.md): The tests' load took a stalled client's closure for a fault.
- [logout-deletes-anchors-memory](bugs/logout-deletes-anchors-memory.md): Anchors did not notice that their memory had been deleted.
- [loss-forgets-mark-of-waves](bugs/loss-forgets-mark-of-waves.md): A loss could let a run without waves pass failed canaries.
- [loss-from-archive-empties-split-range](bugs/loss-from-archive-empties-split-range.md): Accepting a loss from an archive could empty half of a shard.
- [loss-names-wrong-kept](bugs/loss-names-wrong-kept.md): A signed loss said that lost versions had come through.
- [loss-test-counts-a-later-segment](bugs/loss-test-counts-a-later-segment.md): The test of accepting a loss counted a segment that no store points into.
- [lost-contents-stop-all-scrub-repairs](bugs/lost-contents-stop-all-scrub-repairs.md): One unreadable version kept the scrub from ever repairing a store.
- [lost-marker-makes-a-report-a-target](bugs/lost-marker-makes-a-report-a-target.md): After a loss, a rollout wrote its contents over the reports of appliances that were off.
- [lost-name-counts-as-new](bugs/lost-name-counts-as-new.md): A name that a restore had lost was enrolled as a new one, and never told.
- [lost-report-brings-back-applied](bugs/lost-report-brings-back-applied.md): A loss of a report's shard made a failed appliance look current.
- [lost-split-child-cannot-be-accepted](bugs/lost-split-child-cannot-be-accepted.md): The loss of a split's child could not be accepted while the map called it unborn.
- [lost-version-shown-as-current](bugs/lost-version-shown-as-current.md): An appliance with a lost version was shown as current.
- [lost-wave-record-excuses-appliance](bugs/lost-wave-record-excuses-appliance.md): A lost record of a wave excused an appliance that had returned.
- [manifest-bit-deletes-tables](bugs/manifest-bit-deletes-tables.md): One flipped bit in a manifest made a node delete the store's tables.
- [manifest-cut-between-records](bugs/manifest-cut-between-records.md): A manifest that was cut between two records, or deleted, ignored its copy.
- [marker-lost-with-shard](bugs/marker-lost-with-shard.md): After one shard's loss, a rollout overwrote agents' reports.
- [missed-skips-unapplied-version](bugs/missed-skips-unapplied-version.md): Missed does not show a version that the program failed to apply.
- [missedsince-denies-own-submit](bugs/missedsince-denies-own-submit.md): MissedSince denied a head that was in the chain.
- [missing-file-stays-missing-after-loss](bugs/missing-file-stays-missing-after-loss.md): After a loss, an appliance had no file, and `fleet status` called it current.
- [missing-marker-deletes-tables](bugs/missing-marker-deletes-tables.md): A store that lacked one empty file was wiped at the next start.
- [missing-mount-taken-for-wiped-disk](bugs/missing-mount-taken-for-wiped-disk.md): A data directory that was not mounted was taken for a wiped disk.
- [move-misses-shared-host](bugs/move-misses-shared-host.md): `move` put an anchor on a node's host.
- [move-undone-leaves-peers-dialing](bugs/move-undone-leaves-peers-dialing.md): After a move was undone, the peers went on dialing the abandoned address.
- [moved-anchor-is-never-found](bugs/moved-anchor-is-never-found.md): An anchor that was moved as the manual says was never found again.
- [moved-anchor-unseats-its-successor](bugs/moved-anchor-unseats-its-successor.md): An anchor that was moved and then replaced kept unseating its successor.
- [moved-archive-goes-on-beneath-mount](bugs/moved-archive-goes-on-beneath-mount.md): An archive that had been moved to a disk of its own went on beneath the mount point.
- [moved-calls-crowd-the-next-node](bugs/moved-calls-crowd-the-next-node.md): Calls for a leaderless shard held up the others again at each change of node.
- [moved-node-unreachable-without-quorum](bugs/moved-node-unreachable-without-quorum.md): A node that had moved was never reached if another was down.
- [names-share-live-bytes](bugs/names-share-live-bytes.md): Two names with one hash share a limit on live bytes.
- [needed-follower-fills-its-disk](bugs/needed-follower-fills-its-disk.md): A follower that was needed for a moment filled its disk for good.
- [nested-request-holds-the-event-loop](bugs/nested-request-holds-the-event-loop.md): Requests that were costly to decode delayed every client.
- [new-agent-exits-for-a-certificate](bugs/new-agent-exits-for-a-certificate.md): A new agent exited for good if it met a captive portal, or if its profile had expired.
- [new-anchor-ends-auto-resume](bugs/new-anchor-ends-auto-resume.md): A new anchor silently ended the cluster's auto_resume.
- [new-ca-misses-clients](bugs/new-ca-misses-clients.md): A new CA's list missed rightful clients, and the rotation refused over others.
- [new-leader-overlooks-full-followers](bugs/new-leader-overlooks-full-followers.md): A new leader took commits although its followers were short of space.
- [new-node-cannot-start-after-revocations](bugs/new-node-cannot-start-after-revocations.md): After 60,000 revocations, neither an added node nor a restored cluster started.
- [node-add-topology-skips-interrupted-node](bugs/node-add-topology-skips-interrupted-node.md): `node add --topology`, interrupted and repeated, left a node without a folder.
- [node-remove-overwrites-new-admin-profile](bugs/node-remove-overwrites-new-admin-profile.md): A waiting `node remove` wrote the old admin.toml over the new one.
- [notice-brings-a-dead-agent-online](bugs/notice-brings-a-dead-agent-online.md): A key rotation made an appliance that was cut off look online.
- [offline-commit-takes-other-contents-id](bugs/offline-commit-takes-other-contents-id.md): An offline commit printed another change's ID.
- [old-agent-installs-rejected-version](bugs/old-agent-installs-rejected-version.md): An agent of release 0.3 installs a version that a later agent has rejected.
- [old-cluster-resumes-after-a-restore](bugs/old-cluster-resumes-after-a-restore.md): An old cluster came back by itself after a restore had replaced it.
- [old-cluster-started-again](bugs/old-cluster-started-again.md): An old cluster that is started again after a restore gives second verdicts.
- [old-commands-answer-wrongly](bugs/old-commands-answer-wrongly.md): Release 0.3's commands answered wrongly after an upgrade.
- [old-entries-follow-a-copied-store](bugs/old-entries-follow-a-copied-store.md): After a crash, entries of a replaced log could be taken to follow a copied store.
- [old-loopback-memory-comes-back](bugs/old-loopback-memory-comes-back.md): On loopback, a skipped memory of release 0.4 comes back beside a block snapshot.
- [old-map-turns-clients-away](bugs/old-map-turns-clients-away.md): A node that had missed a revocation turned all its clients away for seconds.
- [old-move-redirects-new-anchors](bugs/old-move-redirects-new-anchors.md): An old `move` sent a new set of anchors to dead addresses.
- [old-release-rewrite-makes-two-lines-win](bugs/old-release-rewrite-makes-two-lines-win.md): Two lines both won after the second release had rewritten their log.
- [old-rollout-commits-after-its-abort](bugs/old-rollout-commits-after-its-abort.md): During an upgrade, an ID committed after its abort had exited 0.
- [old-run-of-fast-id-overwrites-hotfix](bugs/old-run-of-fast-id-overwrites-hotfix.md): A rollout that an earlier release began with an ID from a fast clock could overwrite a hotfix.
- [old-token-gives-up-returned-disk](bugs/old-token-gives-up-returned-disk.md): A token gave up a disk that had returned since its plan.
- [old-token-overlooks-finished-restore](bugs/old-token-overlooks-finished-restore.md): Two admins' restores both made a cluster, though the old anchors told the second of the first.
- [older-logs-lose-contents](bugs/older-logs-lose-contents.md): A shard served on after older logs had taken confirmed contents.
- [one-client-fills-a-disk](bugs/one-client-fills-a-disk.md): A restart or a new leader forgot a client's growth.
- [one-request-cuts-the-link-to-the-leader](bugs/one-request-cuts-the-link-to-the-leader.md): One client's request cut a node's link to the leader.
- [one-slow-sync-ends-turns](bugs/one-slow-sync-ends-turns.md): One stall of the disks left a busy object without turns.
- [open-files-many-shards](bugs/open-files-many-shards.md): A node with many replicas admitted more clients than it had files for, and exited.
- [open-never-finishes-with-many-intents](bugs/open-never-finishes-with-many-intents.md): Open never finished on an object with many intents.
- [options-bit-stops-shard](bugs/options-bit-stops-shard.md): One flipped bit in each store's OPTIONS file stopped the shard.
- [outage-undoes-applied-version-for-good](bugs/outage-undoes-applied-version-for-good.md): An outage undid an applied version for good if the head had failed.
- [overdrawn-callers-are-served-unevenly](bugs/overdrawn-callers-are-served-unevenly.md): Some calls of a client that had spent its overdraft were never served.
- [overload-collapses-without-the-gate](bugs/overload-collapses-without-the-gate.md): An overload collapses if impatient callers are not held back.
- [overload-drops-healthy-follower](bugs/overload-drops-healthy-follower.md): An overloaded leader dropped a healthy follower.
- [overloaded-fleet-collapses](bugs/overloaded-fleet-collapses.md): A fleet that overloads its nodes makes the overload worse.
- [overtaken-emergency-is-no-emergency](bugs/overtaken-emergency-is-no-emergency.md): An emergency rotation that plain ones overtook was not made, or was listed twice.
- [overtaken-rotation-is-not-logged](bugs/overtaken-rotation-is-not-logged.md): A plain rotation that the schedule overtook was missing from the admin log.
- [own-disk-hides-first-data](bugs/own-disk-hides-first-data.md): The manual's step for a disk of its own hid a machine's first data.
- [parallel-expect-commits-both-win](bugs/parallel-expect-commits-both-win.md): Two commit lines with the same contents both won.
- [parent-repair-deletes-childs-last-copy](bugs/parent-repair-deletes-childs-last-copy.md): A repair of a parent could delete the last copy of its child's contents.
- [passing-read-errors-delete-contents](bugs/passing-read-errors-delete-contents.md): Read errors that passed made a retention delete the contents of heads.
- [passing-read-errors-mark-anchors](bugs/passing-read-errors-mark-anchors.md): Read errors that pass leave two anchors marked as copies.
- [paused-leader-gives-way](bugs/paused-leader-gives-way.md): A leader took a short pause of its process for a hung disk.
- [paused-node-add-gives-the-word](bugs/paused-node-add-gives-the-word.md): A paused node add could give the word to a set that had come into use.
- [piped-commit-passes-reconcile](bugs/piped-commit-passes-reconcile.md): A `commit` that still read its input passed `reconcile`.
- [piped-profile-is-read-twice](bugs/piped-profile-is-read-twice.md): Commands read a piped profile twice.
- [pipeline-cancel-is-quadratic](bugs/pipeline-cancel-is-quadratic.md): A large pipeline took seconds to notice that its context had ended.
- [plain-backup-waits-on-unreadable-version](bugs/plain-backup-waits-on-unreadable-version.md): A plain backup never ended if one version was unreadable everywhere.
- [planner-cannot-abort-lost-plan](bugs/planner-cannot-abort-lost-plan.md): The state directory that made a lost plan can't abort it.
- [prefix-covers-its-neighbours](bugs/prefix-covers-its-neighbours.md): A prefix without a separator still covered its neighbours.
- [prefix-displaces-readable-copy](bugs/prefix-displaces-readable-copy.md): A salvage that ended before a damaged record displaced a readable copy.
- [program-not-told-of-lost-version](bugs/program-not-told-of-lost-version.md): A running program was not told of its lost version if another process acknowledged the loss.
- [program-open-makes-repeat-commit-twice](bugs/program-open-makes-repeat-commit-twice.md): A repeated line committed twice after a program had opened the object.
- [pushes-pile-up](bugs/pushes-pile-up.md): A loop's queue of pushes had no bound.
- [put-back-archive-stops-healthy-shards](bugs/put-back-archive-stops-healthy-shards.md): After damage to the archive, healthy shards' commits could not be restored while another shard refused.
- [put-closed-by-rotation](bugs/put-closed-by-rotation.md): A rotation could close a plain `Put`.
- [put-pauses-as-long-as-the-outage](bugs/put-pauses-as-long-as-the-outage.md): After an overload, a `Put` paused for longer than the overload had lasted.
- [quick-call-redates-restored-cluster](bugs/quick-call-redates-restored-cluster.md): A restored cluster on slow disks took new dates, and refused reads meanwhile.
- [quick-spells-redate-restored-cluster](bugs/quick-spells-redate-restored-cluster.md): Each quick spell of slow disks makes a restored cluster refuse reads.
- [quota-refuses-same-size](bugs/quota-refuses-same-size.md): At its live limit, a client could not replace contents with as many bytes.
- [quota-test-assumed-one-leader](bugs/quota-test-assumed-one-leader.md): The test of quotas assumed that a shard keeps its leader.
- [random-rollouts-assume-a-quick-machine](bugs/random-rollouts-assume-a-quick-machine.md): The test of random rollouts checked too little on a slow machine.
- [rate-ignored-in-waves](bugs/rate-ignored-in-waves.md): `--rate` was not kept in waves.
- [reader-cannot-acknowledge-loss](bugs/reader-cannot-acknowledge-loss.md): A read-only client could not acknowledge a loss.
- [reader-fills-the-disk-past-its-quota](bugs/reader-fills-the-disk-past-its-quota.md): A read-only client filled every replica's disk, past its quota.
- [reads-depose-leader-on-slow-disks](bugs/reads-depose-leader-on-slow-disks.md): Reads depose their leader while the anchors' disks are slow and busy.
- [reads-fail-on-full-shared-state](bugs/reads-fail-on-full-shared-state.md): A read failed while another process's write found the state directory full.
- [reads-hang-on-leader-without-anchors](bugs/reads-hang-on-leader-without-anchors.md): A quiet leader that had lost its anchors kept the lead, and answered no read.
- [rebuild-of-a-parent-misses-a-refusal](bugs/rebuild-of-a-parent-misses-a-refusal.md): A rebuild after a split could commit an ID that was closed.
- [reclaim-hangs-on-damaged-table](bugs/reclaim-hangs-on-damaged-table.md): Reclaiming space never ended once a compaction had met a damaged table.
- [reconcile-beside-line-swallows-later-change](bugs/reconcile-beside-line-swallows-later-change.md): After `reconcile` had shown a running line's verdict, a later change was never made.
- [reconcile-drops-running-lines-intent](bugs/reconcile-drops-running-lines-intent.md): `reconcile` dropped the intent of a line that was still running.
- [reconcile-stuck-on-lost-cursor](bugs/reconcile-stuck-on-lost-cursor.md): `reconcile` kept failing if only its cursor remembered a lost version.
- [refused-dial-lengthens-first-wait](bugs/refused-dial-lengthens-first-wait.md): A refused dial made a new client wait over a second for a node that hangs.
- [refused-split-swallows-a-later-one](bugs/refused-split-swallows-a-later-one.md): After a refused `shard split`, a later one exited 0 without splitting.
- [regional-abort-misses-new-objects](bugs/regional-abort-misses-new-objects.md): A regional abort does not stop a wider run that is creating objects there.
- [regional-from-passes-failed-canary](bugs/regional-from-passes-failed-canary.md): A regional run with `--from` went past a failed canary.
- [regional-from-says-reused](bugs/regional-from-says-reused.md): A regional run with `--from` called the same contents reused.
- [regional-rerun-skips-wider-waves](bugs/regional-rerun-skips-wider-waves.md): A region that had begun a rollout went past the admin's failed canary.
- [regional-revert-skips-deletion](bugs/regional-revert-skips-deletion.md): A regional revert of a revert skipped a deleted object.
- [regional-revert-undeletes](bugs/regional-revert-undeletes.md): A regional revert brought back an object that no rollout had deleted.
- [regional-rollout-refused-after-loss](bugs/regional-rollout-refused-after-loss.md): After a restore, a regional profile could not roll out twice.
- [regional-run-commits-after-abort](bugs/regional-run-commits-after-abort.md): A regional profile's run committed after the admin's abort.
- [regional-run-overwrites-hotfix-after-loss](bugs/regional-run-overwrites-hotfix-after-loss.md): After an accepted loss, a regional run overwrote a hotfix.
- [regional-wave-overwrites-hotfix](bugs/regional-wave-overwrites-hotfix.md): A regional profile's run overwrote a hotfix that the rollout's record knew of.
- [rehearsal-shares-register](bugs/rehearsal-shares-register.md): A rehearsal's profile beside the real one shared its register.
- [reinstalled-anchors-pass-as-intact](bugs/reinstalled-anchors-pass-as-intact.md): Anchors that were installed again from init's folders passed as intact.
- [rejoined-name-is-not-told](bugs/rejoined-name-is-not-told.md): A name that joined again after a restore was not told of the loss.
- [release-after-restart-keeps-the-edit](bugs/release-after-restart-keeps-the-edit.md): After a restart under a hold, `local release` left the edit in place.
- [release-reinstalls-superseded-version](bugs/release-reinstalls-superseded-version.md): A release installed the version that had cut the link again, though its fix was the head.
- [release-rejects-good-version](bugs/release-rejects-good-version.md): A link that was mended during a hold got a good version rejected.
- [release-restores-combined-backup](bugs/release-restores-combined-backup.md): The second release restored a combined backup into a shard that never served.
- [released-appliance-stays-held](bugs/released-appliance-stays-held.md): A released appliance that the change took down still counted as held.
- [released-rollout-hotfix-overwritten](bugs/released-rollout-hotfix-overwritten.md): A rollout that the second release began elsewhere can overwrite a hotfix.
- [removal-finishes-with-key-in-folder](bugs/removal-finishes-with-key-in-folder.md): A removal counted as finished, though the node's folder had the root key in use.
- [removal-waits-for-another-zone](bugs/removal-waits-for-another-zone.md): The manual did not say that a removal waits for a node of another zone.
- [removed-node-overrules-resume-evidence](bugs/removed-node-overrules-resume-evidence.md): A removed node resumed a cluster that had refused.
- [removed-nodes-block-accept-loss](bugs/removed-nodes-block-accept-loss.md): After `node remove` of two dead nodes, `accept-loss` could never finish.
- [removed-replica-deletes-last-copy](bugs/removed-replica-deletes-last-copy.md): A removed replica deleted its store, which could be the last copy.
- [removed-signer-survives-second-ca](bugs/removed-signer-survives-second-ca.md): A leaked node's signer survived a second replacement of the CA.
- [removed-state-directory-stops-writes](bugs/removed-state-directory-stops-writes.md): A client whose state directory was removed never wrote again.
- [removed-state-revives-told-intent](bugs/removed-state-revives-told-intent.md): A running program wrote a settled intent back into a removed state directory.
- [renew-hides-appliance-from-ca-retire](bugs/renew-hides-appliance-from-ca-retire.md): A profile that never left the admin hid a joined appliance from keys ca retire.
- [renew-lengthens-certificates](bugs/renew-lengthens-certificates.md): `renew` turned a certificate of 90 days into one of ten years.
- [renew-takes-rights-away](bugs/renew-takes-rights-away.md): An admin's renewal took away the rights that a client had got by renewing.
- [renew-unlinks-name-from-token](bugs/renew-unlinks-name-from-token.md): An admin's renewal unlinked a joined name from its token.
- [renewed-copy-loses-gained-rights](bugs/renewed-copy-loses-gained-rights.md): A client stayed without the rights that the admin's copy of its profile lacked.
- [repair-deletes-contents-that-its-log-has](bugs/repair-deletes-contents-that-its-log-has.md): A repair deleted the log that had the last copy of some contents.
- [repair-in-last-test-strands-appliance](bugs/repair-in-last-test-strands-appliance.md): A repair before the last test of the link made a bad version good.
- [repair-livelocks-on-shared-link](bugs/repair-livelocks-on-shared-link.md): A wiped node made no headway with its repair over a slow link.
- [repair-under-hold-makes-bad-version-good](bugs/repair-under-hold-makes-bad-version-good.md): A repair under a hold made the bad version the last good one.
- [repeat-of-reverted-rollout-says-committed](bugs/repeat-of-reverted-rollout-says-committed.md): Repeating a reverted rollout said that it had committed, and exited 0.
- [repeated-delete-says-not-found](bugs/repeated-delete-says-not-found.md): A repeated `delete` said `not_found`, though its own ID had made the deletion.
- [repeated-join-undoes-renewal](bugs/repeated-join-undoes-renewal.md): Running join again replaced a working certificate with an expired one.
- [repeated-plan-drops-its-waves](bugs/repeated-plan-drops-its-waves.md): A repeated plan confirmed waves that it dropped.
- [repeated-revert-starts-over-at-its-rate](bugs/repeated-revert-starts-over-at-its-rate.md): A repeated revert spent its rate on objects that were done.
- [replaced-anchors-on-snapshots](bugs/replaced-anchors-on-snapshots.md): Replaced anchors that run on from snapshots can mislead a restored node.
- [replaced-site-leans-on-another-site](bugs/replaced-site-leans-on-another-site.md): The commands for a lost site put its new node on another site's anchors.
- [rerun-from-combined-forks-replicas](bugs/rerun-from-combined-forks-replicas.md): An accept-loss that went on from another backup forked the replicas.
- [resealed-attempt-waits-for-itself](bugs/resealed-attempt-waits-for-itself.md): After a rotation, a large commit on a thin link waited for its own next attempt.
- [resolve-closes-misspelt-object](bugs/resolve-closes-misspelt-object.md): The library's Resolve gave a signed "closed" for a misspelt object.
- [resolve-scans-every-head](bugs/resolve-scans-every-head.md): Each Resolve searched all heads while it held the state directory.
- [restart-confirms-change-early](bugs/restart-confirms-change-early.md): An agent that restarted just after its hook confirmed a change that cut it off.
- [restart-during-removal-doubles-up-a-site](bugs/restart-during-removal-doubles-up-a-site.md): A restart during a node's removal put two replicas of a shard in one site.
- [restart-forgets-doubt-about-good-version](bugs/restart-forgets-doubt-about-good-version.md): After a restart, the agent went back to a version that the cluster had said may be lost.
- [restart-resets-key-deadline](bugs/restart-resets-key-deadline.md): A restart let a shard with long overdue keys commit again.
- [restarts-stop-key-rotation](bugs/restarts-stop-key-rotation.md): Keys never rotate while every node restarts often.
- [restore-brings-back-given-up-ids](bugs/restore-brings-back-given-up-ids.md): A restore brought back a verdict that an accepted loss had given up.
- [restore-during-ca-replacement](bugs/restore-during-ca-replacement.md): A restore during a replacement of the CA shut out the joined appliances.
- [restore-during-rotates-wait](bugs/restore-during-rotates-wait.md): A restore shut out every joined appliance if keys ca rotate had still been waiting.
- [restore-erases-reconciles-mark](bugs/restore-erases-reconciles-mark.md): A restore of the state directory right after `reconcile` frees a paused gateway's write.
- [restore-forgets-issued-certificates](bugs/restore-forgets-issued-certificates.md): After a restore, `keys ca rotate` refused over clients that the same admin had enrolled.
- [restore-forgets-new-ca-of-joined-appliances](bugs/restore-forgets-new-ca-of-joined-appliances.md): A restore from before a replacement of the CA shut out every joined appliance.
- [restore-ignores-topology-retention](bugs/restore-ignores-topology-retention.md): `restore` ignored the settings in its topology file.
- [restore-lacks-unseen-changes](bugs/restore-lacks-unseen-changes.md): A restore lacks the revocations and settings that only the lost cluster knew.
- [restore-lets-retired-ca-back-in](bugs/restore-lets-retired-ca-back-in.md): A restore let a retired CA's joined profiles back in.
- [restore-misses-moved-anchors](bugs/restore-misses-moved-anchors.md): `restore` did not look for anchors that had moved since the backup.
- [restore-misses-old-nodes-after-ca-change](bugs/restore-misses-old-nodes-after-ca-change.md): `restore` missed running nodes whose certificates it could not verify.
- [restore-plan-hides-damage](bugs/restore-plan-hides-damage.md): The plan of `restore` hid a salvage's gaps.
- [restore-replaces-the-first-key](bugs/restore-replaces-the-first-key.md): A restore could replace the key of generation 1, and leave all contents unreadable.
- [restore-revives-retired-ca](bugs/restore-revives-retired-ca.md): A restore brought back a CA that had been retired.
- [restore-scenarios-depend-on-speed](bugs/restore-scenarios-depend-on-speed.md): The fault scenarios of restores depended on the machine's speed.
- [restore-shuts-out-renewed-fleet](bugs/restore-shuts-out-renewed-fleet.md): A restore shut out appliances that had renewed since the backup.
- [restore-takes-served-cluster-for-unstarted](bugs/restore-takes-served-cluster-for-unstarted.md): A restore took a cluster that had served for one that had never started.
- [restore-undoes-restore-of-04](bugs/restore-undoes-restore-of-04.md): A restore brought back an ID that a restore by release 0.4 had given up.
- [restore-undoes-restored-clusters-loss](bugs/restore-undoes-restored-clusters-loss.md): A second restore undid a loss that the first one's cluster had accepted.
- [restored-appliance-shows-wrong-version](bugs/restored-appliance-shows-wrong-version.md): `fleet status` named a version that a restored appliance no longer had.
- [restored-cluster-cannot-finish-removal](bugs/restored-cluster-cannot-finish-removal.md): A restored cluster refused the command that its status gave for an unfinished removal.
- [restored-cluster-refuses-some-reads](bugs/restored-cluster-refuses-some-reads.md): A restored cluster on very slow disks refuses reads for over a minute after its start.
- [restored-cluster-waits-for-quick-disks](bugs/restored-cluster-waits-for-quick-disks.md): A restored cluster does not begin to serve while its disks are very slow.
- [restored-copy-halts-original](bugs/restored-copy-halts-original.md): A restore without `--rehearsal` can halt the original cluster.
- [restored-date-is-taken-once](bugs/restored-date-is-taken-once.md): A restored cluster takes its date at its first start, and no longer at its first write.
- [restored-parent-drops-childs-range](bugs/restored-parent-drops-childs-range.md): A parent that was restored under an old map lost later commits.
- [restored-state-puts-old-version-over-held-file](bugs/restored-state-puts-old-version-over-held-file.md): A release wrote an old version after the state directory had been restored.
- [restored-state-revives-told-intent](bugs/restored-state-revives-told-intent.md): A restored state directory revives an intent that has been told.
- [restored-trial-undoes-later-versions](bugs/restored-trial-undoes-later-versions.md): A record from a snapshot made an agent go back too far.
- [resume-gives-up-on-a-slow-anchor](bugs/resume-gives-up-on-a-slow-anchor.md): `resume` failed while an anchor was still filling itself.
- [retention-and-quota-show-old-settings](bugs/retention-and-quota-show-old-settings.md): `retention`, `quota` and an operator's `shard list` showed one node's old map.
- [retention-hides-lost-version](bugs/retention-hides-lost-version.md): A retention hid a lost version.
- [retention-hides-rollback-from-follower](bugs/retention-hides-rollback-from-follower.md): A follower misses a rollback once a history retention has passed its cursor.
- [retire-refuses-over-renewed-agent](bugs/retire-refuses-over-renewed-agent.md): keys ca retire refused without end over an agent that had its new profile.
- [retired-ca-strands-an-appliance](bugs/retired-ca-strands-an-appliance.md): Retiring a CA shut out the joined appliances that were off, without a word.
- [retried-id-slows-its-shard](bugs/retried-id-slows-its-shard.md): Many attempts of one ID slowed the whole shard, and its restart.
- [returned-appliance-stays-off](bugs/returned-appliance-stays-off.md): An appliance that returned and was cut off still counted as off.
- [returned-log-loses-last-copy](bugs/returned-log-loses-last-copy.md): A node deleted the last copy of contents from a log that was put back.
- [returning-anchor-unseats-its-successor](bugs/returning-anchor-unseats-its-successor.md): An anchor that was replaced under the same DNS name kept unseating its successor.
- [returning-replica-renews-overdue-keys](bugs/returning-replica-renews-overdue-keys.md): A replica that had been down or paused committed again under overdue keys.
- [revert-deletes-a-recreated-object](bugs/revert-deletes-a-recreated-object.md): A revert deleted an object that its rollout had made again.
- [revert-leaves-a-canary-of-its-rollout](bugs/revert-leaves-a-canary-of-its-rollout.md): A revert left a version that its rollout had counted as its own.
- [revert-never-ends-over-damage](bugs/revert-never-ends-over-damage.md): A revert over damaged contents asked to be run again, for ever.
- [revert-on-full-disk-ends-going-back](bugs/revert-on-full-disk-ends-going-back.md): Reverting a change that had filled the disk left the appliance on that change.
- [revert-says-replaced-version-stays](bugs/revert-says-replaced-version-stays.md): A repeated revert said that the rollout's version stayed, after it had been replaced.
- [revert-skips-region-and-exits-0](bugs/revert-skips-region-and-exits-0.md): A revert exited 0, and left a region on the rollout's version.
- [reverted-fourth-version-is-installed](bugs/reverted-fourth-version-is-installed.md): The fourth version in a row was installed though it had been reverted.
- [reverted-version-is-installed-after-its-check](bugs/reverted-version-is-installed-after-its-check.md): A version that was reverted during its check was installed all the same.
- [revocation-dated-ahead-after-loss](bugs/revocation-dated-ahead-after-loss.md): After a loss or a restore, revocations were dated 11 minutes ahead.
- [revocations-run-out-of-room](bugs/revocations-run-out-of-room.md): A full map left a stolen appliance in.
- [revoke-accepts-misspelt-name](bugs/revoke-accepts-misspelt-name.md): `revoke` exits 0 for a misspelt name.
- [revoke-waits-for-a-rotation](bugs/revoke-waits-for-a-rotation.md): revoke waited for a shard that had the revocation, but not the newest keys.
- [revoked-archiver-gets-later-map](bugs/revoked-archiver-gets-later-map.md): A node that lacked a revocation gave the revoked archiver a later map.
- [rollback-cannot-be-acknowledged](bugs/rollback-cannot-be-acknowledged.md): A damaged state directory turned an accepted loss into a rollback for ever.
- [rollout-from-misreads-dotdot](bugs/rollout-from-misreads-dotdot.md): With `..` after a link, a rollout committed another directory's files.
- [rollout-id-takes-two-contents](bugs/rollout-id-takes-two-contents.md): A rollout committed an edited file in its next region.
- [rollouts-listed-out-of-order](bugs/rollouts-listed-out-of-order.md): After a restore, the rollouts were listed in a random order.
- [rollouts-overlook-lost-versions](bugs/rollouts-overlook-lost-versions.md): After a loss, a revert and a rollout succeeded while appliances kept the lost version.
- [root-agent-check-blocks-user](bugs/root-agent-check-blocks-user.md): Root's agent, ended during a check, kept the user's agent from installing anything.
- [root-change-starved-by-rotations](bugs/root-change-starved-by-rotations.md): Very frequent rotations keep a change of the root key from finishing.
- [root-command-locks-program-out](bugs/root-command-locks-program-out.md): A command that ran as root took a program's state directory away.
- [root-makes-state-directory-its-own](bugs/root-makes-state-directory-its-own.md): A command that ran as root made a state directory that its user could not enter.
- [root-shard-list-takes-register](bugs/root-shard-list-takes-register.md): Root's `shard list` took `ca.register/` from the profile's owner.
- [roots-hold-locks-agent-out](bugs/roots-hold-locks-agent-out.md): A hold by root shut another user's agent out of its recovery folder.
- [rotate-takes-live-clients-for-left-behind](bugs/rotate-takes-live-clients-for-left-behind.md): After an upgrade, a new CA shut out connected clients without --force.
- [rotation-between-checkpoints-stops-rebuild](bugs/rotation-between-checkpoints-stops-rebuild.md): A rotation between the replicas' checkpoints kept their damaged stores from being rebuilt.
- [rotation-ends-bench-set-up](bugs/rotation-ends-bench-set-up.md): A key rotation ended `bench` before it measured.
- [running-client-keeps-old-rights](bugs/running-client-keeps-old-rights.md): A running client kept its old rights.
- [safety-copy-deleted](bugs/safety-copy-deleted.md): A node's start deleted an operator's copy of a store.
- [salvage-after-move-dials-old-addresses](bugs/salvage-after-move-dials-old-addresses.md): A salvage could not read disks that had moved to new hosts.
- [salvage-applies-entry-copied-after-a-vote](bugs/salvage-applies-entry-copied-after-a-vote.md): A salvage could apply a deposed leader's entry.
- [salvage-borrows-childs-records](bugs/salvage-borrows-childs-records.md): A salvage could not borrow records from a store from before a split.
- [salvage-borrows-thinned-records](bugs/salvage-borrows-thinned-records.md): A salvage could commit an ID that was closed.
- [salvage-drops-confirmed-commits](bugs/salvage-drops-confirmed-commits.md): A salvage dropped each shard's last confirmed commit.
- [salvage-drops-lender-on-slow-checksum](bugs/salvage-drops-lender-on-slow-checksum.md): A salvage gave up on a copy with one flipped bit, and lost contents that it had intact.
- [salvage-empty-on-different-heads](bugs/salvage-empty-on-different-heads.md): A salvage saved nothing of a shard whose replicas each had another damaged head.
- [salvage-empty-on-one-damaged-head](bugs/salvage-empty-on-one-damaged-head.md): One damaged head on the last disk left a salvage with nothing.
- [salvage-fails-when-control-nodes-are-gone](bugs/salvage-fails-when-control-nodes-are-gone.md): One shard without a disk made the whole salvage fail.
- [salvage-hides-doubt-of-its-map](bugs/salvage-hides-doubt-of-its-map.md): A salvage could take an epoch that was given up, and name no gap.
- [salvage-hides-silent-ancestor](bugs/salvage-hides-silent-ancestor.md): A salvage did not name a parent's copies that it could not search.
- [salvage-ignores-anchors](bugs/salvage-ignores-anchors.md): A salvage ignored what the anchors knew of lost disks.
- [salvage-ignores-former-replicas](bugs/salvage-ignores-former-replicas.md): A salvage neither read nor named the stores of former replicas.
- [salvage-ignores-kept-replicas-log](bugs/salvage-ignores-kept-replicas-log.md): A salvage read a former replica's kept store, but not its log.
- [salvage-ignores-kept-stores](bugs/salvage-ignores-kept-stores.md): After an interrupted accept-loss, a salvage took nothing from an intact disk.
- [salvage-ignores-logs-of-storeless-child](bugs/salvage-ignores-logs-of-storeless-child.md): A salvage ignored the logs of a child whose stores were gone.
- [salvage-ignores-parent-disk](bugs/salvage-ignores-parent-disk.md): A salvage could not reach a child's versions in its parent's stores.
- [salvage-ignores-removed-nodes](bugs/salvage-ignores-removed-nodes.md): A salvage could not read the stores that a removed node had kept.
- [salvage-misses-contents-in-logs](bugs/salvage-misses-contents-in-logs.md): A salvage gave up contents that two replicas had in their logs.
- [salvage-misses-contents-in-parent](bugs/salvage-misses-contents-in-parent.md): A salvage did not take a child's damaged contents from its parent's store.
- [salvage-misses-contents-in-parents-log](bugs/salvage-misses-contents-in-parents-log.md): A salvage did not take a child's damaged contents from its parent's logs.
- [salvage-misses-unmapped-loss](bugs/salvage-misses-unmapped-loss.md): If no map of an accepted loss is left, a salvage takes nothing from the new shard.
- [salvage-omits-commit-before-a-vote](bugs/salvage-omits-commit-before-a-vote.md): A salvage could leave out the last commits before an election.
- [salvage-omits-serving-child](bugs/salvage-omits-serving-child.md): A salvage in the middle of a split left out a child that had served.
- [salvage-prefers-old-store-to-remade-heads](bugs/salvage-prefers-old-store-to-remade-heads.md): A salvage took an old store, though it could have remade a newer one's heads.
- [salvage-puts-head-back](bugs/salvage-puts-head-back.md): A salvage put a head back, though the later request was intact.
- [salvage-restores-given-up-root-key](bugs/salvage-restores-given-up-root-key.md): A restore from a salvage went back to a root key that had been given up.
- [salvage-skips-cut-off-node](bugs/salvage-skips-cut-off-node.md): A salvage did not ask a node that only its peers could not reach.
- [salvage-skips-silent-node-unflagged](bugs/salvage-skips-silent-node-unflagged.md): A salvage passed over a silent node, and flagged nothing.
- [salvage-skips-unreadable-stores](bugs/salvage-skips-unreadable-stores.md): A salvage neither read nor named a store that was kept as unreadable.
- [salvage-stops-at-log-damage-unflagged](bugs/salvage-stops-at-log-damage-unflagged.md): A salvage stopped at damage in a log, and called itself intact.
- [salvage-takes-given-up-epoch](bugs/salvage-takes-given-up-epoch.md): A salvage went by one node's old map, and took an epoch that had been given up.
- [salvage-test-assumes-a-checkpoint](bugs/salvage-test-assumes-a-checkpoint.md): A test of a salvage failed when the disk was slow.
- [salvage-trusts-folder-map](bugs/salvage-trusts-folder-map.md): One flipped bit in the last disk's saved map cost a salvage a shard, or everything.
- [scavenged-contents-read-as-dropped](bugs/scavenged-contents-read-as-dropped.md): Contents that a salvage passed over could read as dropped.
- [second-admins-loss-is-undone-by-restore](bugs/second-admins-loss-is-undone-by-restore.md): A restore brought back verdicts that another admin's loss had given up.
- [second-ca-rotate-makes-no-ca](bugs/second-ca-rotate-makes-no-ca.md): A second `keys ca rotate` exited 0 with no new CA.
- [second-loss-prefers-dead-epoch](bugs/second-loss-prefers-dead-epoch.md): At a second loss, a backup of the dead epoch looked best.
- [second-move-after-wipe](bugs/second-move-after-wipe.md): A second `move` of a node with an empty disk was never recorded.
- [second-restore-forgets-carried-retention](bugs/second-restore-forgets-carried-retention.md): A second restore readmitted a client that the first had kept out.
- [second-restore-forgets-given-retention](bugs/second-restore-forgets-given-retention.md): A second restore forgot the retention that the first was given.
- [second-restore-gives-up-root-key](bugs/second-restore-gives-up-root-key.md): A second restore went back to a root key that had been given up.
- [secrets-stay-exposed](bugs/secrets-stay-exposed.md): Some secrets stay exposed.
- [settled-intent-swallows-next-change](bugs/settled-intent-swallows-next-change.md): After A, B, A, the second A was reported and never made.
- [seven-broken-rules-went-uncaught](bugs/seven-broken-rules-went-uncaught.md): Seven broken rules were not caught.
- [shared-name-is-told-once](bugs/shared-name-is-told-once.md): Machines that shared a certificate were told of a loss only once between them.
- [shared-state-hides-loss](bugs/shared-state-hides-loss.md): A process that shared the state directory erased the proof of a lost version.
- [shared-state-hides-rollback](bugs/shared-state-hides-rollback.md): A process that shares the state directory can erase the proof of an unnoticed rollback.
- [short-deadlines-never-fail-over](bugs/short-deadlines-never-fail-over.md): A client with short deadlines never left a node that could not reach its leader.
- [short-log-keeps-preferred-leader-out](bugs/short-log-keeps-preferred-leader-out.md): With a very short log in memory, the preferred leader never got its group back.
- [short-manifest-ignores-its-copy](bugs/short-manifest-ignores-its-copy.md): A manifest that was cut short was not filled from its copy.
- [short-part-with-damaged-heads](bugs/short-part-with-damaged-heads.md): A salvage passes over an older version of an object whose head is damaged.
- [short-tests-outlast-the-default-timeout](bugs/short-tests-outlast-the-default-timeout.md): The README's test command ran out of time on two cores.
- [shown-clone-is-forgotten](bugs/shown-clone-is-forgotten.md): The fleet's status lost sight of a clone that it had shown.
- [shown-intent-makes-two-expects-win](bugs/shown-intent-makes-two-expects-win.md): Two lines with one --expect both succeeded, if the first was told by lookup.
- [shown-version-is-doubted](bugs/shown-version-is-doubted.md): A version that the new epoch had shown was later reported as possibly lost.
- [silent-connection-hides-expired-certificate](bugs/silent-connection-hides-expired-certificate.md): A silent connection hid that the client's certificate had expired.
- [simulated-cluster-did-not-recover](bugs/simulated-cluster-did-not-recover.md): A shard whose majority needs a far node keeps no leader.
- [simulated-faults-destroy-every-copy](bugs/simulated-faults-destroy-every-copy.md): The simulator's faults can destroy every copy of some contents.
- [simulated-operator-waits-for-unknown-replica](bugs/simulated-operator-waits-for-unknown-replica.md): The simulated operator waited for a replica that no node knew of.
- [simulator-rejects-a-cancelled-split](bugs/simulator-rejects-a-cancelled-split.md): The simulator took a cancelled split for a lost replica.
- [simulator-reuses-a-task-twice](bugs/simulator-reuses-a-task-twice.md): The simulator gave one task to two goroutines after a kill.
- [simulator-took-a-removed-nodes-root-key](bugs/simulator-took-a-removed-nodes-root-key.md): The simulator took a root key from a removed node.
- [site-lost-during-move](bugs/site-lost-during-move.md): A site that was lost while a replica moved within it stopped that shard.
- [six-anchors-split-brain](bugs/six-anchors-split-brain.md): Two halves of six anchors both serve.
- [size-estimate-races-with-compaction](bugs/size-estimate-races-with-compaction.md): Estimating a store's size raced with its compactions.
- [skipped-memory-comes-back](bugs/skipped-memory-comes-back.md): A memory that one run had skipped came back, and restored disks served.
- [slow-clock-overwrites-hotfix](bugs/slow-clock-overwrites-hotfix.md): A node's slightly wrong clock let a rollout overwrite a hotfix.
- [slow-clock-refuses-next-region](bugs/slow-clock-refuses-next-region.md): A node's slightly slow clock made a rollout's next region refuse.
- [slow-dial-leaves-retention-unnoted](bugs/slow-dial-leaves-retention-unnoted.md): After a slow dial, `retention` did not note its change.
- [slow-disks-block-revocations](bugs/slow-disks-block-revocations.md): On slow disks, `enroll` and `revoke` never finished.
- [slow-download-taken-for-silence](bugs/slow-download-taken-for-silence.md): A download on a thin link was taken for silence.
- [slow-follower-test-compares-noise](bugs/slow-follower-test-compares-noise.md): The test of a slow follower compared two noisy runs.
- [slow-get-is-sent-many-times](bugs/slow-get-is-sent-many-times.md): A large Get on a slow link was downloaded three times.
- [slow-join-gives-up](bugs/slow-join-gives-up.md): A slow join gave up at its first failed renewal.
- [slow-link-put-starves](bugs/slow-link-put-starves.md): A Put on a slow link starves beside a frequent writer.
- [slow-nodes-elect-twice](bugs/slow-nodes-elect-twice.md): Starved nodes with slow disks lost their first leader after a power cut.
- [slow-update-outlasts-its-turn](bugs/slow-update-outlasts-its-turn.md): An Update on a slow link outlasts its turn.
- [small-backlog-declined-stops-reads](bugs/small-backlog-declined-stops-reads.md): A nearly full follower declined a backlog that would have fitted.
- [small-node-copies-for-ever](bugs/small-node-copies-for-ever.md): A node with a small disk copied a shard again and again.
- [small-wave-crawls-over-moved-objects](bugs/small-wave-crawls-over-moved-objects.md): A small first wave closed moved objects three at a time.
- [split-fails-beside-accepted-loss](bugs/split-fails-beside-accepted-loss.md): `shard split` failed while a loss was being accepted.
- [split-pins-shards-on-full-nodes](bugs/split-pins-shards-on-full-nodes.md): A split that runs out of room keeps its shards on the full nodes.
- [split-repeated-splits-again](bugs/split-repeated-splits-again.md): An interrupted `shard split 2`, repeated, split twice.
- [split-strands-last-intact-copy](bugs/split-strands-last-intact-copy.md): A split stranded the last intact copy of some contents in the parent.
- [stall-within-a-tls-record-is-never-closed](bugs/stall-within-a-tls-record-is-never-closed.md): A connection that stopped within a small request was never closed.
- [standby-exits-on-passing-403](bugs/standby-exits-on-passing-403.md): An archiver that stood by exited at a passing refusal.
- [start-needs-the-same-majority-twice](bugs/start-needs-the-same-majority-twice.md): A node's start needs the same majority to answer first twice.
- [starting-crowd-dials-twice](bugs/starting-crowd-dials-twice.md): Clients that start together dial more than once.
- [status-blames-healthy-nodes](bugs/status-blames-healthy-nodes.md): With one node shut out for its release, status blamed the others or exited 0.
- [status-forgets-the-moved-nodes](bugs/status-forgets-the-moved-nodes.md): An admin lost the cluster during a move of one node at a time.
- [status-misses-expired-node-certificates](bugs/status-misses-expired-node-certificates.md): `status --strict` passed with every node's certificate expired.
- [status-shows-wrong-applied-version](bugs/status-shows-wrong-applied-version.md): `fleet status` gave an earlier applied version, or none.
- [stopped-rollout-rerun-without-waves](bugs/stopped-rollout-rerun-without-waves.md): A stopped rollout went to the whole fleet when it was run again without waves.
- [stored-junk-field-breaks-other-clients](bugs/stored-junk-field-breaks-other-clients.md): A commit with invalid protobuf was stored, and other clients could not read it.
- [storeless-child-is-empty](bugs/storeless-child-is-empty.md): A salvage gave a child without stores an empty part.
- [strict-status-misses-anchors-link](bugs/strict-status-misses-anchors-link.md): status --strict passed anchors that could not return from a restart.
- [strict-status-passes-before-last-copy-is-fetched](bugs/strict-status-passes-before-last-copy-is-fetched.md): `status --strict` passed while a node had the last copy of some contents.
- [suspended-rollout-blocks-its-revert](bugs/suspended-rollout-blocks-its-revert.md): A suspended rollout blocked its own revert.
- [taken-back-version-passes-wave](bugs/taken-back-version-passes-wave.md): A version that the agent had taken back still counted as applied.
- [test-kills-before-the-flush](bugs/test-kills-before-the-flush.md): Tests killed a node before its checkpoint had reached the disk.
- [tests-made-looser](bugs/tests-made-looser.md): Several tests had been made looser.
- [tests-swamp-one-disk](bugs/tests-swamp-one-disk.md): The tests of real processes failed at random, since they swamped one disk.
- [tests-trusted-a-single-status](bugs/tests-trusted-a-single-status.md): Tests relied on a single status.
- [thin-leader-holds-its-shards](bugs/thin-leader-holds-its-shards.md): A leader with a thin uplink stopped its shard for a minute.
- [time-out-forgets-the-refusal](bugs/time-out-forgets-the-refusal.md): A call that timed out in the middle of a try forgot why it had been refused.
- [token-ends-expiry-of-enrolled-clients](bugs/token-ends-expiry-of-enrolled-clients.md): Making a token let every enrolled client renew for ever.
- [told-intent-swallows-later-change](bugs/told-intent-swallows-later-change.md): A verdict that `lookup` or an exit code had told answered a later change.
- [too-old-id-is-error-above-64k](bugs/too-old-id-is-error-above-64k.md): A too-old ID was an error for large contents.
- [trimmed-tenure-refuses-old-cursor](bugs/trimmed-tenure-refuses-old-cursor.md): An old cursor could be taken for one of another history.
- [turn-lapses-in-the-log](bugs/turn-lapses-in-the-log.md): On slow disks, a distant writer of a busy object lost every attempt.
- [two-agents-share-a-file](bugs/two-agents-share-a-file.md): Two agents with different state directories could keep one file.
- [two-losses-overwrite-hotfix](bugs/two-losses-overwrite-hotfix.md): After two losses in a row, a rollout overwrote a hotfix.
- [two-restores-both-serve](bugs/two-restores-both-serve.md): Two restores that overlapped made two clusters, which both served.
- [typescript-conditional-writer-starves](bugs/typescript-conditional-writer-starves.md): A distant TypeScript loop of `get` and a conditional `commit` never won.
- [typescript-dead-calls-clog-the-uplink](bugs/typescript-dead-calls-clog-the-uplink.md): The TypeScript client uploaded every commit that had timed out.
- [typescript-drifts-on-unsettled-ids](bugs/typescript-drifts-on-unsettled-ids.md): The TypeScript client forgot an ID that could still commit.
- [typescript-drops-proof-after-ca-change](bugs/typescript-drops-proof-after-ca-change.md): After a change of the CA, the TypeScript client dropped its proofs.
- [typescript-freezes-while-cluster-waits](bugs/typescript-freezes-while-cluster-waits.md): A TypeScript program froze while its cluster waited for `resume`.
- [typescript-lacks-link-fixes](bugs/typescript-lacks-link-fixes.md): The TypeScript client lacked four of the Go client's rules.
- [typescript-never-rereads-profile](bugs/typescript-never-rereads-profile.md): A running TypeScript client never took up a new profile.
- [typescript-never-saves-refused-proof](bugs/typescript-never-saves-refused-proof.md): The TypeScript client never tries again to save a proof.
- [typescript-offers-no-proofs](bugs/typescript-offers-no-proofs.md): The TypeScript client kept its proofs from a cluster that was about to resume.
- [typescript-one-name-acknowledges-for-another](bugs/typescript-one-name-acknowledges-for-another.md): In a shared TypeScript state directory, one name acknowledged a loss for another.
- [typescript-read-only-state-cannot-acknowledge](bugs/typescript-read-only-state-cannot-acknowledge.md): The TypeScript client could not acknowledge a loss on a read-only state directory.
- [typescript-rehearsal-verdicts-differ](bugs/typescript-rehearsal-verdicts-differ.md): TypeScript's verdicts from a rehearsal did not say so.
- [typescript-removed-state-stops-writes](bugs/typescript-removed-state-stops-writes.md): The TypeScript client never wrote again once its state directory was removed.
- [typescript-resolve-closes-misspelt-object](bugs/typescript-resolve-closes-misspelt-object.md): The TypeScript client closed an ID on a misspelt object, and one damaged intent hid the rest.
- [typescript-starves-beside-down-shard](bugs/typescript-starves-beside-down-shard.md): In TypeScript, calls to a shard that was down ended the uploads to others.
- [typescript-starves-on-shared-state](bugs/typescript-starves-on-shared-state.md): TypeScript processes that shared a state directory starved each other.
- [typescript-starves-on-thin-link](bugs/typescript-starves-on-thin-link.md): The TypeScript client could not move 1 MiB over 100 kB/s.
- [typescript-stuck-on-silent-node](bugs/typescript-stuck-on-silent-node.md): With short time-outs, the TypeScript client never left a silent node.
- [typescript-verify-accepts-removed-digest](bugs/typescript-verify-accepts-removed-digest.md): The TypeScript `verify` took a reused verdict that named no rejected contents.
- [unborn-plan-claims-every-verdict](bugs/unborn-plan-claims-every-verdict.md): A plan dated a child's verdicts by its parent's log.
- [unborn-plan-counts-parents-entries](bugs/unborn-plan-counts-parents-entries.md): The plan for a lost child hid commits that its replicas still had.
- [uncorrected-clock-overwrites-hotfix](bugs/uncorrected-clock-overwrites-hotfix.md): A clock that a node can't correct lets a rollout overwrite a hotfix.
- [undone-bit-gives-wrong-head](bugs/undone-bit-gives-wrong-head.md): Damage that passed for a flipped bit gave an object a wrong head.
- [unfinished-copy-keeps-follower-full](bugs/unfinished-copy-keeps-follower-full.md): An unfinished copy kept a follower's disk full for ever.
- [unfinished-revoke-lost-in-restore](bugs/unfinished-revoke-lost-in-restore.md): A revocation that never finished was missing after a restore.
- [unheard-rotations-close-a-commit](bugs/unheard-rotations-close-a-commit.md): Rotations that its node has missed close a client's next commit.
- [uninstalled-lost-version-blocks-head](bugs/uninstalled-lost-version-blocks-head.md): After the loss of a version that its file never had, the agent refused the surviving head.
- [unknown-contact-counts-as-off](bugs/unknown-contact-counts-as-off.md): A wave excused an appliance that may have returned and been cut off.
- [unmounted-archive-starts-anew](bugs/unmounted-archive-starts-anew.md): An archiver started a new archive beneath the mount point of its disk.
- [unread-segment-is-never-replayed](bugs/unread-segment-is-never-replayed.md): A segment that one start could not read was never replayed.
- [unreadable-contents-say-no-leader](bugs/unreadable-contents-say-no-leader.md): A read of contents that no replica had never ended, and was told that the shard had no leader.
- [unreadable-folder-passes-strict-status](bugs/unreadable-folder-passes-strict-status.md): `status --strict` passed a node that could not have started again.
- [unready-base-is-never-checked](bugs/unready-base-is-never-checked.md): The archiver did not notice damage in a base that was not ready.
- [unsaved-renewal-counts-as-arrived](bugs/unsaved-renewal-counts-as-arrived.md): A certificate that an appliance could not save counted as arrived.
- [unstored-revert-outlives-its-abort](bugs/unstored-revert-outlives-its-abort.md): A revert went on committing after its abort had exited 0.
- [unused-plan-pages-stay](bugs/unused-plan-pages-stay.md): The pages of a plan that never got its root stayed for ever.
- [unverified-evidence-after-ca-rotate](bugs/unverified-evidence-after-ca-rotate.md): Unverified evidence got a signed loss after the CA was replaced.
- [unwritable-report-hides-failure](bugs/unwritable-report-hides-failure.md): An agent that could not write its report still vouched for it.
- [unwritable-state-swallows-later-change](bugs/unwritable-state-swallows-later-change.md): With a read-only state directory, a later change was reported and never made.
- [unwritten-mark-swallows-later-change](bugs/unwritten-mark-swallows-later-change.md): A mark that could not be written let an intent swallow a later change.
- [unwritten-register-goes-unsaid](bugs/unwritten-register-goes-unsaid.md): Commands said nothing when they could not write `ca.register/`.
- [updates-of-a-large-object-stall-their-client](bugs/updates-of-a-large-object-stall-their-client.md): Concurrent Updates of a large object stalled their whole client.
- [upgraded-cluster-falls-back-to-level-1](bugs/upgraded-cluster-falls-back-to-level-1.md): Snapshots from before the finish take an upgraded cluster back to level 1.
- [usual-seeds-fail-two-checks](bugs/usual-seeds-fail-two-checks.md): Two of the simulator's own checks failed only in its full run of seeds.
- [verify-accepts-edited-outcome](bugs/verify-accepts-edited-outcome.md): `verify --contents` accepted a commit that was edited to `reused`, and refused a sound closure.
- [verify-accepts-removed-fields](bugs/verify-accepts-removed-fields.md): verify accepted a receipt whose fields had been moved out of it.
- [waiting-call-hides-its-cause](bugs/waiting-call-hides-its-cause.md): A read of damaged contents could end with only "no leader" as its cause.
- [waiting-indoubt-starves-state-writer](bugs/waiting-indoubt-starves-state-writer.md): A waiting `InDoubt` kept its process's drops from the disk.
- [waiting-split-blocks-backups](bugs/waiting-split-blocks-backups.md): A split that waited for room held up backups and `retention`.
- [watch-forgets-earlier-waves](bugs/watch-forgets-earlier-waves.md): A watch passed, though all of an earlier wave had died.
- [watch-ignores-timeout-while-behind](bugs/watch-ignores-timeout-while-behind.md): A watch that was behind ignored its time-out in an outage.
- [watcher-stops-saving-proofs](bugs/watcher-stops-saving-proofs.md): After one write met another's lock, a watcher never saved its proofs again.
- [watches-end-at-half-the-limit](bugs/watches-end-at-half-the-limit.md): A client's watches ended at half of its name's limit.
- [watches-escape-the-byte-budget](bugs/watches-escape-the-byte-budget.md): One client's watches took gigabytes, and stalled other clients' watches.
- [wave-keeps-a-wrong-reading](bugs/wave-keeps-a-wrong-reading.md): A wave missed a failure behind a reused version number, or in a damaged report.
- [waves-pass-agent-on-lost-version](bugs/waves-pass-agent-on-lost-version.md): Waves did not wait for a second agent whose report named a lost version.
- [waves-pass-agent-without-first-report](bugs/waves-pass-agent-without-first-report.md): Waves passed a failing agent that had yet to make its first report.
- [waves-pass-failing-second-agent](bugs/waves-pass-failing-second-agent.md): A wave passed a failing appliance that shared its object with another.
- [waves-pass-lost-canary](bugs/waves-pass-lost-canary.md): A stopped rollout went on once a loss had taken its failed canary.
- [waves-pass-silent-canaries-after-hotfix](bugs/waves-pass-silent-canaries-after-hotfix.md): A stopped rollout went on past silent canaries once they had a hotfix.
- [waves-stuck-after-canary-replaced](bugs/waves-stuck-after-canary-replaced.md): A rollout could never go on once its only canary had skipped to a hotfix.
- [waves-test-pauses-an-agent-too-early](bugs/waves-test-pauses-an-agent-too-early.md): A test of waves paused an agent before it had applied the change.
- [wiped-node-exits-on-full-disk](bugs/wiped-node-exits-on-full-disk.md): A wiped node exited if its disk was full as it started.
- [witness-window-full-disk](bugs/witness-window-full-disk.md): On a full disk, anchors that were put back in place went unnoticed at any age.
- [witness-window-idle-disk](bugs/witness-window-idle-disk.md): Anchors that were put back in place within a second of the copy went unnoticed.
- [write-passes-reconciles-fence](bugs/write-passes-reconciles-fence.md): A write that was still running committed after `reconcile` had said that none could.
- [writer-queues-behind-dead-calls](bugs/writer-queues-behind-dead-calls.md): A writer queued behind its own cancelled calls.
- [zero-padded-version-is-octal](bugs/zero-padded-version-is-octal.md): A number with a leading zero was read as octal.
- [zeroed-stores-test-replays-its-log](bugs/zeroed-stores-test-replays-its-log.md): A test of rebuilt stores did not always set its scene.
