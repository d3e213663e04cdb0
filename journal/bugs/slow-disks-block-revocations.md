# On slow disks, `enroll` and `revoke` never finished

Status: fixed

## Who found it

The tests of real processes, on a machine whose syncs took seconds.

## How it showed

Both commands timed out with "the change may have been made, but this node's anchors do not store it". In the simulator, with writes of 2 s, neither ended in 210 s, while commits went on.

## Cause

A node waited seven election time-outs for a change to be stored and anchored, however slow its writes were. The next try made a new change, and waited afresh.

## Fix

That wait also allows for 16 writes as slow as the node's last finished one. Renewals and the calls of named admins use the same wait.

## Test

`scenario.TestAccessIsChangedWhenAllAreSlow` failed in three of its seven scenes. With writes of 2 s, an enrolment now takes 6 s and a revocation 24 s.

## Cost

A slow node that then loses its anchors holds such a call for longer before it sends the caller on.
