# A new leader committed under overdue keys, if its first commit came late

Status: fixed

## Who found it

A scenario failed once, and then with 6 seeds of 120. Release 0.5 has the same rule.

## How it showed

The control group had been away for too long. A replica that had been down all that time started alone, and took the lead once a peer had started too. It committed, where the shard must refuse. The receipt was true.

## Cause

A replica [asks its peers](returning-replica-renews-overdue-keys.md) how long they have heard nothing, and pauses for up to 32 election time-outs between tries. A commit cut that pause short and waited for the answer, but only in the leader's first election time-out. A later one did neither.

## Fix

That time-out now counts from the first commit that finds most of the group unheard (`shard/silence_peers.go`).

## Test

`scenario.TestALeaderAsksItsPeersOfTheSilenceHoweverLateItsFirstCommitComes`.

## Cost

Once for each leader, commits may wait for a peer's status. If its links for statuses are broken, they wait for an election time-out, and then pass, as before.
