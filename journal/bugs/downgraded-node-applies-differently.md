# Replicas differed after a node was put back to the first release

Status: fixed

## Who found it

We knew of a gap, and took it for a moment. Independent testing of the operator's tools showed that it lasts as long as a cut link.

## How it showed

A node was put back to the first release while it could not reach the control group's leader. `finish-upgrade` succeeded, and objects were deleted.
After the node was upgraded again, `list` gave none of six deleted objects while another node led, and all six while that one did.

## Cause

A node that does not answer does not stand in the way once the level has been reached, which is intended. But the level was checked only when a connection was opened, so the old node went on getting entries over those that it had.

## Fix

- A node sends nothing on a Raft link that it dialed before the level was in use (`peer.SendRaft`). It dials again, with the purpose that the first release refuses.
- When the level rises, a node closes the connections that other nodes have opened, so each is checked again. That ends transfers to an old node too.
- A node whose map lacks the level gets the sender's map before it takes a link of the new kind (`cluster.LearnLevel`). Otherwise it could become the leader, and pass such entries on.

Replicas that already differ are not mended by this. Empty the `data/` of a node that ran the first release after the upgrade was finished.

## Tests

`scenario.TestConnectionsFromBeforeTheLevelWasInUseAreClosed` and `scenario.TestANodeTakesNoEntriesOfALevelThatItsMapLacks`.

## Cost

Once in a cluster's life, its nodes connect to each other again, and transfers that are under way are interrupted. We did not measure that pause.
