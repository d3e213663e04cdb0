# On disks that were over half full, the scrub's findings stopped the shard

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

Two replicas each put a store aside for one flipped bit that no caller needed, and their copies waited for space for ever.

## Cause

Nothing asked whether a copy would fit, or whether the group could spare the replica.

## Fix

A replica acts on a finding only if a copy fits. Otherwise it goes on, hands over the lead, and reports the damage in its status. The scrub also waits, for up to an hour, while the quorum needs the replica.
A replica that can't apply an entry [catches up past it](repair-needs-room-for-a-copy.md).

## Test

`scenario.TestADamagedStoreStaysInUseWhileANewOneWouldNotFit` and `scenario.TestAScrubGivesUpNoStoreThatTheQuorumNeeds`.

## Cost

Damage stays for longer in those cases.
