# Without the anchors, a salvage can apply an entry that never committed

Status: open

## Who found it

A review of the journal.

## How it showed

A node syncs an entry, and stops before it has anchored that. On another disk it helps to replace the entry. Then the anchors and every later disk are lost, and a salvage reads that first disk and the old leader's.

## Cause

Those two disks are byte for byte those of a group that confirmed the entry, and then lost its power.

## Fix

While the anchors answer, [they settle it](salvage-ignores-anchors.md). Without them no rule can tell the two histories apart.
Leaving such entries out [lost each shard's last confirmed commit](salvage-drops-confirmed-commits.md) in every power cut.
So a salvage keeps such entries, and says that it does not know: unless most of each member's anchors are warm, it names them under `UNKNOWN`, as do the plans of `accept-loss` and `restore`.

A salvage could tell them apart if a node recorded the anchoring on its disk before it acknowledged. A prototype of the writing half was tried, and dropped. It synced a second record after each anchoring, and sent no relays, since those acknowledge before the node knows of the anchoring. The record's own format and the salvage's half were not built.

- 60 simulator seeds from 910000 passed.
- With sites 40 ms apart, the median commit took 82 to 84 ms, which is two round trips. `scenario.TestACallFromTheLeadersSiteTakesOneRoundTripBetweenSites` failed.
- On slow disks, `TestNobodyGivesWayWhenAllAreSlow` failed, and an enrolment timed out in `TestAccessIsChangedWhenAllAreSlow`. `TestDifferentDamageInEveryNewestSegmentLosesNothing` could not set its scene. In all, 44 scenarios had failed when the run was stopped after 130 s. None was traced.

That does not show the design to be unsound. But it can't help disks that release 0.4 or an earlier one wrote, since those acknowledged without such a record.

## Test

`replica.TestASalvageWithoutAnchorsDoesNotCountAWriteThatWasNeverAnchored`, which is expected to fail, and `scenario.TestASalvageSaysWhenOnlyTheDisksVouchForItsLastEntries`.

## Cost

None.
