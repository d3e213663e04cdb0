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

## Rollback protection

- [rollback-protection](rollback-protection.md): Why each replica's promises are anchored below Raft.
- [anchor-budget](anchor-budget.md): Why the anchor budget counts the nodes that are down.
- [anchor-witness](anchor-witness.md): How an anchor notices that its data is a copy.
- [anchoring-cost](anchoring-cost.md): What anchoring adds to a commit.
- [cheaper-anchors](cheaper-anchors.md): Writing to a majority of anchors, and serving an anchor from one loop.
- [reads-without-writes](reads-without-writes.md): Linearizable reads that write nothing, and are safe against a node's copy.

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

## Repair and disasters

- [repair-speed](repair-speed.md): Repairing a replica beside live traffic.
- [failed-replicas](failed-replicas.md): Why one replica's failure does not stop its node.
- [scrubbing](scrubbing.md): Finding damage, and merging what each replica has left.
- [damage-everywhere](damage-everywhere.md): Recovering when every replica is damaged.
- [last-copies](last-copies.md): Never deleting what may be the last copy.
- [accepting-a-loss](accepting-a-loss.md): Ending a shard's refusal by starting from a backup.
- [rehearsals](rehearsals.md): Why a rehearsed restore has a CA of its own.
- [root-key-after-a-restore](root-key-after-a-restore.md): Which root key a restore uses.

## Changing and running a cluster

- [membership](membership.md): Changing a group's members.
- [splitting](splitting.md): Splitting a shard.
- [new-addresses](new-addresses.md): Moving a cluster to new addresses.
- [feature-levels](feature-levels.md): Running two releases together during an upgrade.
- [observing](observing.md): Metrics, logs and the status page.
- [daemons-and-their-surroundings](daemons-and-their-surroundings.md): Daemons with slow readers, odd files and containers.
- [warnings-and-defaults](warnings-and-defaults.md): Replacing the manual's warnings with safe defaults.
- [operators-manual](operators-manual.md): Organising the operator's manual by task.

## Identity and secrets

- [revocation](revocation.md): Keeping a revoked client out on every node.
- [register](register.md): The register of enrolled names and their rights.
- [root-key](root-key.md): Changing the root key.
- [replacing-the-ca](replacing-the-ca.md): Replacing a leaked CA while appliances are served.
- [halt-detail](halt-detail.md): What a halted shard tells whom.

## Fleets

- [watching](watching.md): Why the client's node holds a watch, and answers once.
- [agent](agent.md): What the agent records, and when.
- [agent-reports](agent-reports.md): Agents' reports, and waves that stop.
- [rollout](rollout.md): The first release's rollouts, which kept no record.
- [rollout-record](rollout-record.md): A rollout's record, and reverting it.
- [rollout-neighbours](rollout-neighbours.md): A first wave with a narrow prefix.
- [audit](audit.md): Auditing with evidence that doesn't come from the receipt.

## Testing

- [simulator](simulator.md): The simulator, and what it has found.
- [history-checker](history-checker.md): The history checker, and faults on real processes.
- [any-schedule](any-schedule.md): Making scripted cases pass with any seed.
- [fixtures](fixtures.md): Fixtures that later releases can open.
- [power-cuts](power-cuts.md): Power cuts on real machines.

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
