# Counting, and where an operator looks

## The problem

Metrics must cost next to nothing beside a commit's budget of 40 µs, must run in the simulator, and must open no way in.
A status page must answer "did this ID commit?", which needs the right to read every object.

## Counting

| Option | Why not, or why |
|---|---|
| Prometheus's counters and histograms in the node | Not measured. The status and the page would have had to read the same counts back out of a registry, and each simulated node would need its own. |
| Time every commit where its reply is sent | One more clock read for each commit |
| Time a sample of commits | A quiet cluster, the usual case, would have no percentiles |
| **Plain atomics, turned into metrics at each scrape** | One message feeds `status`, the page and `/metrics` |

A commit's arrival is already known, as its routing deadline less a constant. The signer reads the clock once for a whole signature, and a forwarded
reply uses the read that its link's liveness check makes. So a commit pays one add at its leader, and one histogram update at its client's node.

`go test ./internal/shared/meter -bench . -cpu 1,4`, on an AMD EPYC that was shared with other work: an update takes 4.4 ns, and allocates nothing. With four cores
doing nothing but update one bucket, they finish one every 30 ns. At 200,000 commits a second that is under 1% of one core, so the histogram is not striped.

Facts about the whole cluster come only from the control group's members. From every node, 100 nodes and 400 shards would make 40,000 series.
They are needed at all because a shard whose nodes are all down has no series of its own, and a rule over its replicas would stay quiet.

## Readiness

The obvious rule, "every replica has joined", is wrong for a load balancer. One shard that lost every copy has stale replicas on all three nodes of a small cluster.
All three would go unready, and take the healthy shards with them. So a node is ready if it can anchor writes and reach its peers.

A rolling restart needs the stricter question. Plain `status` passes with an anchor down, so a script that waited on it could stop a second one. Hence `status --strict`.

## The page

| Option | Why not, or why |
|---|---|
| On each node, open | The look-up would tell anyone whether an object's ID committed |
| On each node, with client certificates | Browsers would need the cluster's identities imported, and the node would be vouching for its own answer |
| **A command on the admin's machine, on loopback** | It reuses mutual TLS and the library's proof checks, and still works while any one node answers |

Loopback alone lets in other users of the machine, and any site through DNS rebinding. So the path holds a secret. A cookie was not used, because browsers send
one to every port of a host.

The server renders everything with `html/template`, and a short script swaps the parts that changed. So names are escaped in one place, and the arithmetic is tested in Go.

The first version listed problems as `status` does. In a made-up cluster of 100 nodes and 400 shards, one dead node's 12 replicas pushed the one refusing shard out of sight.
Now refusing shards come first, and what only follows from a node's problem is left out.

## What real faults showed

The rules passed their `promtool` tests, and were then run in Prometheus 2.42 against real clusters with real faults. That, and following the runbook, found three mistakes:

- An alert on 70% of the open-file limit stayed quiet on a node with a limit of 400. A node with a small limit keeps half for itself, so it never gets there.
- `status` showed a shard with an overdue key as ok, while the alert rightly fired. Such a shard refuses commits, but answers the probe.
- `status --strict` passed while a node's folder lacked its root key, so a rolling restart would have stopped that node for good.
