# An admin's word, and the evidence against it

## The problem

Anchors at level 2 vouch only for what they remember. After most of a set has rebooted, something outside the disks must say that those are the newest,
and only a person can know. A person in an outage is also likely to say yes to anything. So the command must refuse whenever the machines can prove the word false,
and must never refuse a true one: nothing overrules a proof, so a false veto would turn a power cut into a restore.

## Who gathers the evidence

| Option | Verdict |
|---|---|
| The command dials every anchor and node | Anchors know of no revocations, so a revoked admin could attest them. Admins would need a route to every anchor. The setting that gives the word in advance would need a second implementation, with less evidence. |
| **A node gathers and judges, and passes the word on** | Chosen. The node checks the caller against the newest revocations that any node or anchor knows of. `auto_resume` is the same code on a timer. |
| Each anchor attests itself, if it has the setting | It has only its witness to go by, and no snapshot of a block device shows there. |

The command adds what only it has: the admin's own proofs, and the register.

## What counts as a rollback

We first meant to compare clients' proofs with the nodes' logs. But then the nodes' disks decide, and the word is not about those. The test as built compares with the anchors:
an entry is committed only after the anchors of most of its replicas hold it, so any committed index above all anchored ones proves that anchors have gone back.
That one test serves for a node's commit index and for a client's proof. It needs no replica to be opened.

| Sign | Veto? |
|---|---|
| A node's log is longer than its anchors know | No. The sync comes before the anchoring, so every power cut can leave that. |
| A node's commit index, or a verified proof, is beyond the anchors | Yes |
| A node has joined with an incarnation above every claim | Yes |
| A node is behind its anchors | No, it is only shown. Otherwise one emptied node would block the return from a power cut. |
| A witness shows a copy | Yes, until `--moved` or `--without` |
| An anchor is empty | Only beyond the budget |
| A proof of an epoch that the map does not know | Yes, unless the nodes' map is older than the anchors' |

Three cases would have been false vetoes. A child that is being split off has its parent's indexes before it has anchored any. A dropped shard is in no record.
And a restored cluster's clients hold proofs of the old cluster, and of other restores, whose shards have the same IDs. Until it has its date, only proofs by its own nodes count.

The simulator has a node judge the evidence before each true word, and fails on any veto (`sim/vetoes.go`).

## Clients' proofs

The state directory already has a proof of each head. It now also keeps the latest closure or fence of each shard. Keeping the latest proof of any kind would have added a record
to each commit's write, and the heads give the same positions. A node asks once on each connection, and only while it waits, and verifies only a proof that is ahead of what it has.

We weighed answering `DIVERGED`, which makes earlier clients send their evidence with no change. But a client that has no proof of its head takes that for a rollback.

## The first start

A new cluster and a reinstalled one have the same disks. So `init` records in `ca.register/` that the cluster has not started, and `resume` *requires* that record, and replaces it before it gives the word.
Recording only the start would let any copy of `admin.toml` make a second one. The anchors' lives are recorded too. While enough of them go on to meet every majority, and remember no node, nothing has served, and the word can be given again.
If more reboot between the record and the first claim, the cluster must be made again. It holds nothing by then.

We first recorded the token, and offered it to anchors that could not reach each other. An independent test mended the firewall, rebooted one anchor, and was refused for ever. So a broken link now holds back a first start.

On real machines, every disk of a cluster with several sets was once wiped while one anchor ran on with its promises, and the word was accepted. One node later adopted a log of the new history whose index and term matched its old promise.
We found two ways to that, and don't know which it was. A first start passed over one silent anchor of five. And an anchor with a past only turned the first start into an ordinary word, which nothing refused for the sets that had none.
Now every anchor must answer for a first start, and a committed entry refuses the word if the anchors show that most of its shard's founders never ran.
A third way was found later, and fits as well: [folders as `init` wrote them passed as intact](bugs/reinstalled-anchors-pass-as-intact.md), so one anchor with a past made them eligible for an ordinary word. The run's logs are gone, so we still can't say which it was.
`resume.TestNoWordStartsANewHistoryBesideAnAnchorWithAPast` therefore tries every mix of such anchors. Matching a log by index and term is right within one history, as in Raft, so the defence is that no second one starts.

A development cluster's one-use word is not tied to its files, since such folders are copied before their first start. So a copy from before that start can start once more, after a reboot.

## The memory's directory

It is named after the cluster and the anchor, and not after the anchor's key. A restore can then find it on loopback, and a replaced CA does not lose it.
The folder's path is not in the name. With it, a second installation of `init`'s folders on one machine would have found no memory, and started empty.

## Why `auto_resume` is off

It turns "any snapshot is safe" into "snapshots are safe if some node or client exposes them". A rollback of every disk that no client has a proof of passes, as it did at level 1.
What it gains is the time for a person to act. It waits 30 election time-outs for clients to call, and each further node of the set that much longer again, so a large cluster is not surveyed by all at once.

## Measured

Three nodes and five anchors, on four shared cores: from `resume --confirm` to a healthy status took 0.62 s at a first start, 0.64 s after the anchors' memory had expired, and 2.4 s for a restored cluster, which takes its date. Each is one run.
