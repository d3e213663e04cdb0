# A replica that had been down committed again under overdue keys

Status: open

## Who found it

The independent record, on real processes.

## How it showed

A shard refused commits, since it had not heard from the control group for three rotation periods. Its preferred leader returned, and the shard committed under the same keys for as long again.

## Cause

Each replica timed the silence for itself. One that had been down, or had lost its disk, started from zero.

## Fix

A replica that joins its group asks its peers how long they have heard nothing, and as of which entry (`shard/silence_peers.go`). A report counts until the replica applies later keys.
A new leader holds commits back until most of its group has answered, for at most an election time-out.
An entry that says "overdue" would not cover a replica that returns just before the deadline, and would change what stores and archives hold.
A replica that was only paused is not covered, as independent testing showed. It applies the last entry with keys late, and dates them from then.

## Test

`scenario.TestAPausedReplicaDoesNotRenewOverdueKeys` is expected to fail. The fixed cases are in `scenario.TestAReplicaThatMissedTheSilenceDoesNotRenewOverdueKeys`.

## Cost

A node that starts asks each peer for a few statuses. After a restart of a whole shard, its first commit may wait for one.
