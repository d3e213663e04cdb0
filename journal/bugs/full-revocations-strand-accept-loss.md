# With the revocations full, a loss can be neither accepted nor restored

Status: open

Known issue: If an earlier release filled the map's 4 MiB with revocations, to within about 50 bytes for each shard, `accept-loss` and `restore` refuse for lack of room. Only a backup from before those revocations, with a `ca.register/` that lacks them, can then be restored. This release's `revoke` always leaves room.

## Who found it

Independent testing of the operator's tools.

## How it showed

The map's values were within a few bytes of their limit. `accept-loss` dropped the shard, and then looped for ever, past its time-out, without showing why. A restore of such a map made a cluster that never served.

## Cause

A new epoch serves only once the map holds its release, which the control group refused. Each try reported progress, which restarts the time-out.

## Fix

`revoke` and the register now leave 64 KiB free, so only a map that an earlier release has filled gets here. Both commands then refuse before they change anything, and a refusal that lasts reaches the time-out.

We found no safe way to make room in such a map. Raising the limit would have two releases apply one entry differently.
We tried dropping pages of the register in a restore, and took that back: an entry also ends a profile whose rights were narrowed.

## Tests

`scenario.TestAFullMapRefusesALossBeforeItsShardIsDropped` failed before. `scenario.TestAMapThatIsFullOfRevocationsIsRestored` is expected to fail.

## Cost

One more read of the map before a loss is accepted.
