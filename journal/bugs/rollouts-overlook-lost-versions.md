# After a loss, a revert and a rollout succeeded while appliances kept the lost version

Status: fixed

## Who found it

A review, by reading.

## How it showed

A bad rollout committed, and a restore or an accepted loss then took some of its versions, but not its plan. An agent keeps such a version until its object has a new one.

- `rollouts revert` left those objects out of its counts, and exited 0.
- `rollout --from` with the earlier files skipped them as unchanged, and exited 0. No flag made it commit.

## Cause

Both took an object's head for what its appliance runs.

## Fix

One read gives the epoch of the head's receipt, and that of the shard. If the shard's is later, a loss may have taken versions after the head.
A plan never skips such an object as unchanged. A revert counts it as `lost` if the rollout's ID is too old to tell there, and exits 3.

The revert could have committed the head's contents again instead. But the version before the rollout's may be lost too, and a revert must put back no other.

## Tests

`scenario.TestARevertNamesTheObjectsFromWhichALossMayHaveTakenTheRollout`, `scenario.TestARolloutSkipsNoObjectWhoseHeadIsFromBeforeALoss`

## Cost

The first `rollout --from` after a loss commits to each of its objects in the affected shards, and so runs their hooks once. A revert may name objects that the rollout had not reached.
