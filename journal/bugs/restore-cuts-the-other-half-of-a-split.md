# A restore deleted verdicts that no loss had given up, if it knew that loss only from the admin log

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

A shard was split after a backup, the loss of one half was accepted from an older source, and the record was begun again. A restore from that backup cut both halves.

## Cause

The act of a loss has no range. The restore gave a split's child the whole range of its parent, and a record that was begun after a loss had no cut of it.

## Fix

Any admin's sync gives the record the exact cut of each loss in the map, unless the map's mark says that it has them. A record that is begun again also gets the cuts of the cluster's own restore. Where only acts are left, a restore cuts the range that the shard is sure to have had, and puts the rest in doubt. It no longer refuses a source for a loss or a restore of which nothing is known, but puts all of it in doubt. See [the design](../restores-that-never-started.md#what-a-restore-cant-know).

## Test

`rescue.TestARestoreRefusesOrRevivesNothingAfterEveryShortHistory`, whose rule against dropping a verdict now holds without the record too. `TestARecordThatWasBegunAgainRevivesNothingAndDropsNothing`, `TestAMapHasTheCutOfEveryLossThatTheRecordGets`, `e2e.TestARecordThatIsBegunAgainGetsTheCutsOfEarlierLosses` and `scenario.TestARestoreKeepsWhatALossMayHaveGivenUpAndGivesNoVerdictForIt`.

## Cost

A new kind of value in a restored store, which needs feature level 5.
