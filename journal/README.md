# Journal

Each entry records one design decision or one set of measurements: the problem, the options, the numbers and the wrong guesses.
An entry describes the code as it was then. [The manual](../README.md#documentation) describes it as it is now.
Losses, wrong answers and other bugs have [a list of their own](bugs.md).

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
- [opens](opens.md): An `Open` as a fact in the shard, in place of a guess from a file's change time.
- [proof-that-an-open-has-ended](proof-that-an-open-has-ended.md): Why a write passes an `Open` only on proof that it had ended, and the search that checks it.

## Rollback protection

- [rollback-protection](rollback-protection.md): Why each replica's promises are anchored below Raft.
- [anchor-budget](anchor-budget.md): Why the anchor budget counts the nodes that are down.
- [anchor-witness](anchor-witness.md): How an anchor notices that its data is a copy.
- [anchoring-cost](anchoring-cost.md): What anchoring adds to a commit.
- [cheaper-anchors](cheaper-anchors.md): Writing to a majority of anchors, and serving an anchor from one loop.
- [reads-without-writes](reads-without-writes.md): Linearizable reads that write nothing, and are safe against a node's copy.
- [anchors-fill-themselves](anchors-fill-themselves.md): Lives and ranks, what the exhaustive search found, and the change from level 1.
- [a-restore-that-fits](a-restore-that-fits.md): Which contents a restore leaves out, and when the archiver starts a new base.
- [anchors-on-the-nodes-hosts](anchors-on-the-nodes-hosts.md): Why an anchor may share a node's host, and what that costs an admin's word.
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
- [one-rule-for-rounds](one-rule-for-rounds.md): The rule that replaced five for batching, and its runs on separate machines.
- [many-nodes](many-nodes.md): Keeping the nodes of one crowded machine in step.
- [huge-pages](huge-pages.md): Huge pages for a node's heap.
- [calls](calls.md): A call states its origin, only `access` makes its caller, and one table has every kind.
- [the-slow-mode](the-slow-mode.md): Why a node with idle cores chose its longest rounds, and where a commit's time goes.

## Clients and connections

- [client-pipeline](client-pipeline.md): One state machine for a write, and the pipeline.
- [busy-client](busy-client.md): A client with thousands of calls under way.
- [client-memory](client-memory.md): Bounding a client's memory.
- [connection-memory](connection-memory.md): What a connection costs a node in memory.
- [datagrams](datagrams.md): Tickets, their keys, replays, and a node under an overload of datagrams.
- [socket-to-log](socket-to-log.md): Exact replay filters, joined datagrams and more loops, with what bounds the highest rate.
- [tickets-on-tcp](tickets-on-tcp.md): The rival of datagrams, a ticket on a new TCP connection: what we built, and why it lost.
- [datagrams-in-the-client](datagrams-in-the-client.md): When a client sends datagrams, how it settles a doubt, and what it no longer hears.
- [a-crowd-on-a-full-network](a-crowd-on-a-full-network.md): How a returning fleet took a cluster down by its own retries, and what makes it back off.
- [deep-queues](deep-queues.md): Why a fleet kept a network with deep queues full, and how its clients now slow down.
- [starved-fleets](starved-fleets.md): Why a fleet with tickets collapsed on starved nodes, and why its dials now stand by.
- [pacing-tries](pacing-tries.md): How a client of 0.6 that is cut off spends 100 tries.
- [stated-gap](stated-gap.md): How a cluster works out the gap and the depth that it states.
- [watches-by-lease](watches-by-lease.md): Why a node holds a watch by datagram until it can spare a connection.
- [handshakes-after-an-emergency](handshakes-after-an-emergency.md): Why idle clients wait for a stated time before they get new tickets.
- [splitting-the-pool](splitting-the-pool.md): How `link.Pool` was split with no change of behaviour, and what is left of it.
- [one-bucket](one-bucket.md): One rule for all of a client's tries, and why a large fleet has only one quick one.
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
- [dead-connections](dead-connections.md): How a node sheds dead connections, so that a fleet can return.

## Overload and slow machines

- [overload](overload.md): Keeping an overloaded fleet from making more work for itself.
- [fleet-overload](fleet-overload.md): The same problem on the event loops.
- [throttling-for-followers](throttling-for-followers.md): Why an overloaded leader waits for its healthy followers.
- [slow-machines](slow-machines.md): How a node judges its speed against its peers.
- [the-tail](the-tail.md): A node that fails at the peak, how much of the tail on separate machines is their own, and 0.6 beside 0.5 there.
- [placing-leaders](placing-leaders.md): Moving leaders by what their callers would gain, and by load.
- [when-all-are-slow](when-all-are-slow.md): Electing a leader when every disk is slow.
- [slow-link-between-nodes](slow-link-between-nodes.md): Forwarding a large call over a slow link.
- [cold-reads](cold-reads.md): Keeping disk reads out of Raft's loop.
- [background-work](background-work.md): One share of the machine for all background work.
- [sharing-a-node](sharing-a-node.md): Limiting what one client can take from a node.
- [garbage-of-large-contents](garbage-of-large-contents.md): Why a node took 2 GiB under large contents.
- [credits](credits.md): New work waits in its client until a node has room.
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
- [memory-outside-the-heap](memory-outside-the-heap.md): Why a build with cgo outgrew the manual's memory.
- [evacuation](evacuation.md): One step that empties a segment, for retentions, moves and root keys.
- [disk-reserve](disk-reserve.md): What a node does as its disk fills.
- [copy-without-room](copy-without-room.md): Restarting a copy that has run out of space.
- [quotas](quotas.md): Limits on each client's live bytes and growth.
- [residual-faults](residual-faults.md): Five suspected faults in storage, and which were real.
- [reading-records](reading-records.md): A cursor over all records, and its gaps.
- [old-questions](old-questions.md): Old IDs and long histories.
- [merging-tables](merging-tables.md): Merging a store's small tables, and what that costs.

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
- [restoring-in-parallel](restoring-in-parallel.md): Each new node of a restore fetches and verifies its own shards.
- [what-a-salvage-reads](what-a-salvage-reads.md): Every place in which a salvage looks for data.
- [archive-throughput](archive-throughput.md): Reading a shard ahead, annexes, compression, and the reader's memory.
- [one-decision-for-a-restore](one-decision-for-a-restore.md): A restore as gathering, deciding and executing, and the ceiling on IDs.
- [restores-that-never-started](restores-that-never-started.md): What a restore takes from the record, and what it does where it can't know.

## Changing and running a cluster

- [membership](membership.md): Changing a group's members.
- [splitting](splitting.md): Splitting a shard.
- [new-addresses](new-addresses.md): Moving a cluster to new addresses.
- [feature-levels](feature-levels.md): Running two releases together during an upgrade.
- [observing](observing.md): Metrics, logs and the status page.
- [daemons-and-their-surroundings](daemons-and-their-surroundings.md): Daemons with slow readers, odd files and containers.
- [warnings-and-defaults](warnings-and-defaults.md): Replacing the manual's warnings with safe defaults.
- [operators-manual](operators-manual.md): Organising the operator's manual by task.
- [earlier-releases](earlier-releases.md): Every change of releases 0.2 to 0.5.
- [one-served-level](one-served-level.md): Serving only the previous release's feature level, and keeping one decoder.
- [no-client-below-level-4](no-client-below-level-4.md): Why an older cluster serves only admins until its upgrade is finished.
- [growing-under-load](growing-under-load.md): Why growing a cluster kept commits waiting, and what now bounds that.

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
- [replacing-an-appliance](replacing-an-appliance.md): A token that ends the old key, and a restore that knows only the token.
- [admins-record](admins-record.md): One signed series outside the cluster, in place of the files beside a profile.
- [ended-keys](ended-keys.md): Recording ended keys, and what a replacing token gives.

## Fleets

- [watching](watching.md): Why the client's node holds a watch, and answers once.
- [agent](agent.md): What the agent records, and when.
- [agent-reports](agent-reports.md): Agents' reports, and waves that stop.
- [rollout](rollout.md): The first release's rollouts, which kept no record.
- [rollout-record](rollout-record.md): A rollout's record, and reverting it.
- [rollout-neighbours](rollout-neighbours.md): A first wave with a narrow prefix.
- [audit](audit.md): Auditing with evidence that doesn't come from the receipt.
- [rollout-plan](rollout-plan.md): A rollout as one stored plan.
- [looks-for-an-abort](looks-for-an-abort.md): What held up a large rollout, and a lock that did not.
- [differences](differences.md): Sending an agent only what has changed, and a cheaper report.
- [going-back](going-back.md): A new version is on trial, and the agent goes back by itself.
- [last-contact](last-contact.md): Nodes record each agent's last contact, and tell clones from reconnects.
- [absent-appliances](absent-appliances.md): Waves record who was off, need one success each, and can be watched.
- [revert-speed](revert-speed.md): Reverting a million objects with two calls each.
- [agent-machine](agent-machine.md): The agent as a state machine, and what its exhaustive search found.
- [approvals](approvals.md): Changes that people sign, maintenance windows, and what a lying server could still do.
- [labels](labels.md): Labels in the access log, whose an object is, and waves as rings.
- [fleet-alerts](fleet-alerts.md): Metrics of a fleet, what an operator may read, and a limit for silence.
- [bundles](bundles.md): A directory as one object, and a check that can't reach the real files.
- [what-a-fleet-records](what-a-fleet-records.md): Who owns a report, who ran a rollout, and what is a hotfix.
- [judging-appliances](judging-appliances.md): Why a rollout judges appliances, and not its own commits.
- [agent-believes-its-file](agent-believes-its-file.md): Why the agent believes its file, and reads the head before it installs.
- [displaced-directory](displaced-directory.md): Keeping the directory that an install displaces.
- [checks-view](checks-view.md): What an agent's check sees.

## Testing

- [audit-of-the-tests](audit-of-the-tests.md): Which changed or deleted tests had become looser, and what was put back.
- [simulator](simulator.md): The simulator, and what it has found.
- [history-checker](history-checker.md): The history checker, and faults on real processes.
- [any-schedule](any-schedule.md): Making scripted cases pass with any seed.
- [fixtures](fixtures.md): Fixtures that later releases can open.
- [releasing-0.6](releasing-0.6.md): An upgrade from 0.5 under load, installs, and the commit that defines each new format.
- [power-cuts](power-cuts.md): Power cuts on real machines.
- [quick-ci](quick-ci.md): Running the tests side by side.
- [plain-layout](plain-layout.md): What was split by subject, and what was not.
- [ci-in-lanes](ci-in-lanes.md): Every broken rule in one build, and real processes on cores of their own.
- [long-checks](long-checks.md): What each check before a release costs, and why its memory grew with every seed.
- [promises-of-0.6](promises-of-0.6.md): The promises, checked against a record of calls under faults.
- [seen-and-not-fixed](seen-and-not-fixed.md): Small faults of 0.6 that have no test yet, and two that only a busy CI showed.
- [less-work-for-ci](less-work-for-ci.md): Where CI's processor time goes, and what was cut.
- [policy-in-the-simulator](policy-in-the-simulator.md): The simulator's check that a fleet's tries are bounded, and that service returns.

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
- [where-the-time-goes](where-the-time-goes.md): A whole fleet on separate machines, by phase, beside the least that they could need.
- [thousand-machines](thousand-machines.md): The drill on 500 machines, for releases 0.4 and 0.6, and its rehearsals.
- [peers-as-a-fleet](peers-as-a-fleet.md): Valkey, PostgreSQL, NATS and etcd with 60,000 mutual TLS clients.
- [the-load](the-load.md): A real overload, text, and what the load itself costs.
- [the-tail-at-the-peak](the-tail-at-the-peak.md): A trace of the log and the store at the peak, and where each byte and microsecond goes.
- [figures-of-0.6](figures-of-0.6.md): Every run of 0.6's final code, in turns with 0.5 and Valkey.
- [figures-before-0.6](figures-before-0.6.md): The performance page until then, with the other peers.
- [figures-after-datagrams](figures-after-datagrams.md): 0.6 in turns with 0.5 and Valkey: the highest rate, cold commits and storms.
- [figures-of-0.5](figures-of-0.5.md): What the fixes of 0.5 cost.
- [figures-of-earlier-releases](figures-of-earlier-releases.md): The figures of the second and third releases.
- [storms-by-datagram](storms-by-datagram.md): The sockets, and what cold commits, returning fleets and callers in doubt gained.
- [return-of-a-million](return-of-a-million.md): 900,000 appliances return, with a site down.
- [second-release-at-scale](second-release-at-scale.md): Earlier releases on up to 48 nodes, and with 50 million records.
- [cost-of-the-fixes-of-0.7](cost-of-the-fixes-of-0.7.md): The main job with the first fixes of 0.7, in turns with 0.6.
