# A deposed leader still asked Raft for its handover

Status: fixed

## Who found it

Independent testing, with seed 91234307 of the simulator on release 0.6.

## How it showed

The simulator saw a `MsgTransferLeader` under the ID of a replica that had been deleted. It did no harm, since a receiver drops a message whose sender is not its link's.

## Cause

An attempt ends only at the tick after its leader is deposed. Until then the member asked Raft for the transfer, which a follower forwards under the successor's ID.

## Fix

The member checks that it still leads.

## Test

`replica.TestADeposedLeaderAsksForNoHandover`.
