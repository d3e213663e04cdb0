# A replica that had been down or paused committed again under overdue keys

Status: fixed

## Who found it

The independent record, on real processes.

## How it showed

A shard refused commits, since it had not heard from the control group for three rotation periods. Its preferred leader returned, and the shard committed under the same keys for as long again.

## Cause

Each replica timed the silence for itself. One that had been down, or had lost its disk, started from zero. One that had been paused applied the last entry with keys late, and dated them from then.

## Fix

A replica that joins its group asks its peers how long they have heard nothing, and as of which entry (`shard/silence_peers.go`). A report counts until the replica applies later keys.
A new leader holds commits back until most of its group has answered, for at most an election time-out.
An entry that says "overdue" would not cover a replica that returns just before the deadline, and would change what stores and archives hold.
That first fix missed the paused replica, as independent testing showed. A replica can't tell that it applies an entry late, so it now also asks after keys that another leader proposed, at most once in half a deadline.
Asking at each election instead would have delayed the first commit after every failover.

## Test

`scenario.TestAPausedReplicaDoesNotRenewOverdueKeys` and `scenario.TestAReplicaThatMissedTheSilenceDoesNotRenewOverdueKeys`.

## Cost

A node that starts asks each peer for a few statuses, and does so again about twice in each deadline. After a restart of a whole shard, its first commit may wait for one.
