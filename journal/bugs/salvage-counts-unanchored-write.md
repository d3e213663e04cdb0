# Without the anchors, a salvage can apply an entry that never committed

Status: fixed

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

Up to release 0.6 the new epoch then applied them, and independent testing got a receipt for an ID that had been told `closed`. The argument below allows only for applying or dropping them in silence. There is a third answer, which is to say that it does not know. The new epoch's log now ends before the first such ID, so those are too old to tell. The heads that they might have moved are doubtful, so no older version passes for the last. The salvage itself keeps the entries, and `backup extract` gives their contents.

## Why no design removes the window

A salvage is for losses beyond the fault model. It must take any subset of the disks, each of which may be an old snapshot, and the anchors may be gone.

1. Take any protocol, and a run in which a request commits and its caller gets the receipt.
2. At first the ID could still have been closed, by a `resolve` that overtakes the request. At the end it can't, since an ID has one verdict. So one step of the run decides it.
3. Just before that step, both outcomes are possible. Let the run go on in two ways: to the receipt, and to a closure that the caller is told.
4. In both, then lose or put back every disk and anchor that has been written since that moment.
5. The salvage reads the same bytes after both runs, so it does the same. If it applies the request, the second run's caller gets a second verdict. If it doesn't, the first run's confirmed commit is lost.

So a design chooses only which of the two it risks, and how many machines step 4 must take:

| Before the reply | Step 4 takes | The salvage risks | Each commit pays |
|---|---|---|---|
| The entry is synced and anchored, and is applied (release 0.6) | The anchors, and the disks that replaced the entry | A second verdict, for IDs that it names | |
| The leader also syncs a mark of the commit | The anchors and the leader's disk | A confirmed commit | A sync |
| A majority also syncs that mark | The anchors and most disks | A confirmed commit | A sync and a round trip |

The proof does not say that the first row is the best. With the last row, a salvage that has most disks as they last were would be exact. But it could not know that it has them, and every commit would pay.
The first row errs only if a replica stops between its sync and its anchoring, comes back on another disk, helps to replace the entry, and the anchors and all later disks are then lost while that first disk is found. The second row errs when one disk goes with the anchors.

## What was tried

The second row was built as a prototype. At 100 commits a second, p50 went from 2.4–2.8 ms to 2.7–3.6 ms, in three runs each on two busy cores. With the anchors and the leader's disk destroyed, it gave up confirmed commits that the first row keeps, and it would on all disks that release 0.5 wrote last.

A salvage could also tell the histories apart if a node recorded the anchoring on its disk before it acknowledged. A prototype of the writing half was tried, and dropped. It synced a second record after each anchoring, and sent no relays, since those acknowledge before the node knows of the anchoring. The record's own format and the salvage's half were not built.

- 60 simulator seeds from 910000 passed.
- With sites 40 ms apart, the median commit took 82 to 84 ms, which is two round trips. `scenario.TestACallFromTheLeadersSiteTakesOneRoundTripBetweenSites` failed.
- On slow disks, `TestNobodyGivesWayWhenAllAreSlow` failed, and an enrolment timed out in `TestAccessIsChangedWhenAllAreSlow`. `TestDifferentDamageInEveryNewestSegmentLosesNothing` could not set its scene. In all, 44 scenarios had failed when the run was stopped after 130 s. None was traced.

That does not show the design to be unsound. But it can't help disks that release 0.4 or an earlier one wrote, since those acknowledged without such a record.

## Test

`replica.TestASalvageWithoutAnchorsKeepsAWriteInDoubtAsUnproven`, `scenario.TestASalvageSaysWhenOnlyTheDisksVouchForItsLastEntries` and `recoverycmd.TestASalvageSaysWhatIsKnownOfItsUnprovenEntries`. `scenario.TestARestoreGivesNoVerdictForASalvagesUnprovenEntries` and `TestALossGivesNoVerdictForASalvagesUnprovenEntries` show the fix.

## Cost

After a power cut and a salvage without warm anchors, each shard's last commits are too old to tell, though most were confirmed. Their objects can't be read until they are committed again. `accept-loss` reads such a part once more.
