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

A running cluster can't be given the setting. Its nodes' folders lack the field, and the nodes that a loss has silenced can't be asked for their release.
We tried dropping pages of the register in a restore, and took that back: an entry also ends a profile whose rights were narrowed.
Nor can a revocation's number be shortened, which could readmit a certificate. A release kept outside the values would make the builds differ on whether the shard may be split.

## Tests

`scenario.TestAFullMapRefusesALossBeforeItsShardIsDropped` and `scenario.TestAMapThatIsFullOfRevocationsIsRestored` failed before. The last step of the first is expected to fail.

## Cost

One more read of the map before a loss is accepted. A cluster that is restored from a full map can't go back to an earlier release.
