# With the revocations full, a loss can't be accepted

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

The map's values were within a few bytes of their limit. `accept-loss` dropped the shard, and then looped for ever, past its time-out, without showing why. A restore of such a map made a cluster that never served.

## Cause

A new epoch serves only once the map holds its release, which the control group refused. Each try reported progress, which restarts the time-out.

## The first fix

`revoke` and the register left 64 KiB free, so only a map that an earlier release had filled got here. `accept-loss` then refused before it changed anything, and a refusal that lasted reached the time-out.

`restore` gave such a map a higher limit, with the setting `spare_room`. Earlier releases would apply entries differently under it, and can't: they refuse a folder whose map has that field, and the control group refuses their `node add`.

## Why that left the rest

Every release lets a new epoch serve only once a value holds its release, and refuses any change that leaves the values over 4 MiB. So some value must shrink, or the replicas must apply that change by another rule.

- Nothing can shrink. Both earlier releases store a revocation as its name and its number, with no spare byte. Without the name the client is served again, and a lower number readmits each certificate that was enrolled between two revocations of that name.
  We tried dropping pages of the register in a restore, and took that back: an entry also ends a profile whose rights were narrowed.
- Another rule, such as `spare_room` or a release kept outside the values, makes the control group's replicas differ if one of them runs an earlier release, now or after a downgrade.
  Only a new feature level or a folder with that setting shuts such a node out. The first needs an answer from every node, which a loss has often silenced, and the second is what `restore` writes.

## Fix

Feature level 2 is that new level. The change that raises it moves the register and the revocations into the [access log](../access-log.md), and needs no room. A restore does the same to an older backup's map, and never sets `spare_room`.
A map from the first release may have no room even to record that every node has reached the level, so `finish-upgrade` then records that in the same change.
Until the upgrade is finished, `accept-loss` still refuses such a map, and says to finish it.

## Tests

`scenario.TestFinishingTheUpgradeMakesRoomForALoss` and `scenario.TestAMapThatIsFullOfRevocationsIsRestored`.
