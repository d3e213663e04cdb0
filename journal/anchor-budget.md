# The anchor budget counts the nodes that are down

## The problem

With five nodes and three anchors, we stopped two nodes and replaced two anchors in turn. Each time `status` showed all anchors as ok, and the command exited 0.
One of the stopped nodes then returned from a snapshot. Its record was left on one anchor only, which had missed its last write. It joined as fresh, and the cluster signed a confirmed commit as closed.

The design said that an empty anchor counts against the budget until every node has written to it. But `status` asked only the nodes that answered, and `anchor replace` checked only that a majority was left.

## Why the checks missed it

The simulator's admin asked the simulator, not the product, whether the budget had room. That knows exactly who has written where, so the admin never made the mistake.
The tests of the real command had every node running. The random fault runs waited for healthy shards between two restores, and not for the anchors.

Now a node may stay down through any change in the simulator, and one kind of admin replaces anchors as fast as the command's own check allows. A watcher compares the status and that decision with the frames that were really sent.
With the old rule put back, which ignores silent nodes, 22 of 300 seeds fail. With the new one, none of 700 does.

## How an admin learns about a silent node

| Option | Why not, or why |
|---|---|
| No anchor is ok while any node is silent | It needs no new message, and is what happens with nodes of the first release. But one dead node would mark all its anchors, and forbid replacing a dead one. |
| The admin asks the anchors | They serve only nodes, and `status` would need a route to them. |
| The control group records each first write | It costs entries at every restart of an anchor, and the group can't commit when the anchors are in trouble. |
| **Anchors tell the running nodes, which pass it on** | Chosen. An anchor adds the list of nodes that have written to it to a reply only when that list has changed. |

Reports can be stale. One about an anchor's earlier address is ignored, and where nodes disagree the least favourable report counts.

## Decisions

- **A restart counts too.** A snapshot of a block device looks like a restart, so the command can't know that a restarted anchor is intact. The price is a refusal when a node is down,
  one anchor has rebooted, and another is dead. `--others-intact` ends it, unless an anchor is known to lack a record.
- **The map remembers the last replacement.** An anchor that was replaced and not yet started is as silent as an intact one that is down. Counting every silent anchor
  would make it impossible to replace two dead ones of five. So the command leaves a value in the map, which a later replacement removes once that anchor is ok.
  `--others-intact` can't leave one, since the cluster may be waiting.
- **An anchor that still serves is not replaced at its address.** Its nodes would report the old process as filled, and the next replacement would pass.
- **The node checks as well.** An admin can empty `data/` with no command. So a starting node counts each anchor with no record as forgetful, whatever the budget.
  With two of three emptied it stays out, where it used to trust the third. That also stops a cluster whose third anchor happened to be up to date, since nothing can tell the two cases apart.
  A running node holds its record in memory, and still refills any number of empty anchors.

We first had the registration of a new node refuse anchors that are copies. That could never fire: marks belong to records, and a new node has none.

## Three anchors and a power cut

After a power cut every anchor is suspect, so a set of three needs all three. If one is dead, two replies can't be told from one restored anchor and one that lags.
Trusting an anchor whose witness is intact would end that wait, but would give up the protection against one snapshot of a block device, which is the budget's purpose.
So the wait stays. The guide starts with five anchors, `init` warns about three, and a waiting node names the command that helps, only when one more empty anchor would be enough.
