# What a halted shard tells whom

## The problem

A shard stores why it halted as one sentence, with the object's name and a hash, and sent that to every caller. So any tenant learned another's object name.
The tests of halts had one client, which could read the one object, and compared only the status.

## Hiding it

The stored sentence has to stay: the first release has stored some already, and replicas of both builds must store the same. So it is replaced on the way out, in two places.
The leader does it, because an old node forwards a reply as it is. The forwarding node does it too, because the leader may be old. Only a request through two old nodes, or straight to an old leader, still leaks.

A forwarding node says whether it asks for an admin. We first meant to keep the detail only in replies to probes, which `status` is built on. But a listing passes its probe's reply on to the client, so hiding is the default instead.
A second field for admins in the reply would not do: old nodes forward fields that they don't know.

We then read every text that a node sends. The other details name only the caller's own object, shards and nodes. Metrics and health checks have no names.
Two more paths led to operators, who may read no object: the alarm in `status`, and one error about damaged contents, which became a replica's problem and a log line. Both are closed.
An operator still sees clients' names in revocations and in the warning about expiry.

## Keeping the evidence

| Option | Outcome |
|---|---|
| In the shard's state | Old replicas would store something else for the same entry. |
| The same, behind the feature level | Any client's evidence would decide whether a downgrade is still possible, or else most halts would have no evidence. |
| A value in the map | The map goes to operators and into every backup's manifest. |
| **The whole proof in the entry, and a file beside each node's log** | Chosen. Both builds judge only the statement. The file is lost only with every replica's disk, and the alarm outlives that. |
