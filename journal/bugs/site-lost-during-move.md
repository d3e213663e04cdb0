# A site that was lost while a replica moved within it stopped that shard

Status: fixed

## Who found it

Independent testing of sites, on real processes.

## How it showed

A node was added to one of three sites, which then lost power. A shard had no leader until that site returned, though both other replicas were intact.

## Cause

A move promoted the new replica, and removed the old one some ticks later. In between, two of four voters were in one site.

## Fix

From feature level 3, the two are swapped by Raft's joint consensus (`replica/members_joint.go`). A learner takes the place of a voter in its own zone if there is one. A salvage counts joint quorums too, and its model of a group now swaps voters.
Removing the old voter first would not do, since the two that are left survive no loss at all.

Reading the design showed a second way to stop. Raft follows a change only once it is known to be committed. If the leader is lost, the member with the longest log may still take itself for a learner, and refuse its vote to those who need it.
So pre-votes and their refusals now carry the commit index.

## Test

`sim.TestAShardSurvivesTheLossOfASiteAtEachStepOfAMove`, and `replica.TestALearnerHearsOfItsPromotionFromAPreVote`. Every simulated run with sites also judges each step of each finished change.

## Cost

A new type of entry, which 0.4 can't apply, so moves keep the old steps until the upgrade is finished. A learner is promoted only once most of the new voters keep up.
