# Changing a group's members

**A node's replicas are those of the newest map that it has anchored. A group's own leader walks Raft's configuration to what the map asks.**

## The problem

A restored disk must never bring back a deleted replica: it could form a majority with one that never heard of its removal.
So creation and deletion must be anchored, and nothing that a node may learn again after a restore can be allowed to undo them.

## Options

None of these was measured against another. They differ in what must be proven, not in speed.

| Question | Options | Choice |
|---|---|---|
| How does the record remember a deletion? | A tombstone for each replica, which grows for ever and is sent with every write; or one number, the map's version | The version. Maps form one history in which a replica never returns, so ignoring older maps is enough. |
| Who drives a move? | The control group's leader sends each step; or the group's leader compares its log with the map | The group's leader. It alone knows whether a learner keeps up, and a new leader needs no memory of the last. |
| Where are the members? | In the promise; or in the store, as applied state | The store, so that a repair takes them in one cut with the log and its commit index. The promise keeps only the founders, for a replay from the first entry. |
| Joint consensus? | One joint change; or add, promote, drop | Single steps. For a moment a group has four voters, which survives one failure as three do. |
| How does a follower find a leader that it has not heard of? | Look it up in a map that may be old; or put the node in the replica's ID | In the ID, under the version of the map that added it. That also makes reuse impossible. |
| How does the map spread? | Every node polls the control group; all pairs compare; the leader pushes, and each node compares with one other now and then | The last. Its cost grows with the nodes, not with their square, and a wiped node finds its peers with no control group. |

## Two traps that the design avoids

- **A leader with an old map** could add a learner that was given up and deleted. So each change in the log names the version that it follows, and a leader with an older one does nothing.
  The last step of a move changes nobody. It records the version, and tells the followers that the removal is committed before any file goes.
- **An anchor at a new address** is not just a wiped one. The old process may live on, never suspect. A node with a restored disk knows only that address,
  and would take its old record together with a lagging second anchor's. So claims carry the moves, and the other anchors answer with them.

## What failed

| Guess | What showed it | Now |
|---|---|---|
| The map can be saved beside the log like any file | One seed in 3,000 with many changes. The sync of the directory after the map failed, and lost the name of a new segment. The log's own sync then succeeded, and the node anchored a promise that its disk lacked. | Only the log syncs that directory |
| A replaced anchor is harmless whatever happens to it | One seed in 2,760. Two replaced anchors ran on at their old addresses with wiped disks, and a node with an old map joined on an old record. | Not solved: it is beyond the budget, and the manual says so. A node with an old disk, among anchors that have all forgotten or never heard of the moves, sees a whole consistent past. Refusing anchors with no record would catch a wipe but not a restore, and asking peers first is no proof. In the simulator, a replaced anchor that forgets takes its share of the budget for ever. |
| `anchor replace` can always ask the control group | The first run of the `disaster` scenario. With one of three anchors dead, a second restarted, so nothing served, and the command timed out. No other command writes an anchor's folder. | `--others-intact` writes it for the old address, from any node's map. It is not the default: a restarted anchor looks like an emptied one, and two empty ones exceed the budget. |
| `init` places replicas as the planner would | A test of 960 layouts. In about a third of them the planner began to move replicas at once. | `init` makes those moves on paper |
| A removed node can go on telling clients to try elsewhere | With a profile that named only that node, the slowest call took 3.4 s when it closed each connection, and 17 s when it answered "unavailable". It kept winning the clients' dials. | It stops listening |
| Clients learn enough addresses when they connect | With the node no longer listening, those that had connected before it had any successors never found one | A leaving node told its clients of others. The slowest call then took 19 ms. |
| That farewell is enough | `TestEveryNodeIsReplacedUnderLoad` failed once. A busy client's first node was killed, so it said no farewell. The client went on through its leader's connection, whose greeting it ignored, and had nowhere to go when that node was killed too. | See below |

## How a client follows the nodes

`internal/testing/scenario/addresses_test.go` reproduces that failure, and five others that reading the code suggested. All six failed before the change.

| Question | Options | Choice |
|---|---|---|
| Who tells a client? | The node that leaves; or every node, after each change | Every node. A dead one says nothing. It costs one small frame a connection, paced like the notice of a rotation. |
| Which list counts? | The last; all of them merged; or the newest | The newest. A wiped node's list replaced a good one, and merging keeps dead addresses, each of which can cost a second. |
| What is newest? | The map's version; or a count of nodes added and leaving, under the cluster's first epoch | The count. The version changes with every move, which would have a fleet write to its flash each time, and falls in a restore. |
| Where is it kept? | A file of its own; or a record in the intent log | The record, which needs no second lock, checksum or sync of the directory. A client whose profile names every node writes none. |
| An idle client that loses its connection? | Waits for its next call; dials at once; or dials after some minutes | After 5 to 10 minutes: 60,000 clients of dead nodes then make 200 handshakes a second, not one storm. |

Not solved: a client sends no keep-alives, so an idle one doesn't notice a node that vanishes without closing the connection.

## The steps of a move and of a split

| Step of a move | Rule | Where |
|---|---|---|
| The map lists a new replica, with an ID that is never used again. | A node's replicas are those of the newest map that it has recorded on its anchors. An older map, from a restored disk, changes nothing. | `internal/server/control/plan.go`, `internal/server/replica/roster.go` |
| The replica copies a follower's store, and joins as a learner. | It doesn't count until it keeps up. | `internal/server/replica/newcomer.go` |
| The group's leader makes it a voter, and then drops the old replica. | A group makes one change at a time. Its list of members is part of the store, so a repair copies that together with the log. | `internal/server/replica/members.go` |
| The leader reports that, and the map drops the old replica. | Its files are deleted only once the anchors have recorded its deletion. | `internal/server/hosting/host.go` |

In a split, the new shard's replicas copy their range while the parent still serves it. Then one entry in the parent's log gives the range up, and they copy the rest and elect a leader.
Only that last step keeps callers waiting. `internal/server/shard/split.go` lists the steps.
