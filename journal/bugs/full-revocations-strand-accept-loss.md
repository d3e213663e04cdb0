# With the revocations full, a loss can't be accepted

Status: open

Known issue: If an earlier release filled the map's 4 MiB with revocations, to within about 50 bytes, `accept-loss` refuses for lack of room. Restore the whole cluster instead, which makes room. This release's `revoke` always leaves room.

## Who found it

Independent testing of the operator's tools.

## How it showed

The map's values were within a few bytes of their limit. `accept-loss` dropped the shard, and then looped for ever, past its time-out, without showing why. A restore of such a map made a cluster that never served.

## Cause

A new epoch serves only once the map holds its release, which the control group refused. Each try reported progress, which restarts the time-out.

## Fix

`revoke` and the register now leave 64 KiB free, so only a map that an earlier release has filled gets here. `accept-loss` then refuses before it changes anything, and a refusal that lasts reaches the time-out.

`restore` gives such a map a higher limit, with the setting `spare_room`. Earlier releases would apply entries differently under it, and can't: they refuse a folder whose map has that field, and the control group refuses their `node add`.

## Why the rest can't be fixed

Every release lets a new epoch serve only once a value holds its release, and refuses any change that leaves the values over 4 MiB. So some value must shrink, or the replicas must apply that change by another rule.

- Nothing can shrink. Both earlier releases store a revocation as its name and its number, with no spare byte. Without the name the client is served again, and a lower number readmits each certificate that was enrolled between two revocations of that name.
  We tried dropping pages of the register in a restore, and took that back: an entry also ends a profile whose rights were narrowed.
- Another rule, such as `spare_room` or a release kept outside the values, makes the control group's replicas differ if one of them runs an earlier release, now or after a downgrade.
  Only a new feature level or a folder with that setting shuts such a node out. The first needs an answer from every node, which a loss has often silenced, and the second is what `restore` writes.

## Tests

`scenario.TestAFullMapRefusesALossBeforeItsShardIsDropped` and `scenario.TestAMapThatIsFullOfRevocationsIsRestored` failed before. The last step of the first is expected to fail.

## Cost

One more read of the map before a loss is accepted. A cluster that is restored from a full map can't go back to an earlier release.
