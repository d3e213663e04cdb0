# A large commit kept its shard in elections on slow links

Status: fixed

## Who found it

Independent testing of the core, on links with a limited rate.

## How it showed

Each node sent to the others at 10 Mbit/s. A commit of 1 MiB had no verdict after 30 s, the term rose above 20, and small commits waited up to 6.5 s.

## Cause

Heartbeats and pings waited behind the entry on the one connection for Raft. The followers campaigned, the leader stepped down, and its node closed the connection with the entry half sent. The next leader met the same.

## Fix

A link counts as backlogged while parts of a long frame keep arriving and the sender's health report is overdue (`health/backlog.go`).
A follower's election clock then stands still. Its node sends receipts, which keep the connection open and the leader in office (`peer/receipts.go`, `replica/election_backlog.go`).
A dead node sends no bytes, and the next report ends the excuse, so a dead replica on a busy node is still missed.

We did not give heartbeats a connection of their own. Raft may send a probing append again for each answer to one, which would fill a slow link with copies.

## Test

`scenario.TestLargeCommitCausesNoElectionOnThinLinks` and `scenario.TestLeaderThatIsCutOffWithinALargeEntryIsSoonReplaced`.

## Cost

The case above committed in 2.9 s in one run, with no election. Small commits waited up to 1.9 s behind it.
A leader that fails while its link is backlogged is missed up to one time-out later. One whose own link alone is slow is [voted out only after 6 s](thin-leader-holds-its-shards.md).
