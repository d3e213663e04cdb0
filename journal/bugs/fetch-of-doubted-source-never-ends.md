# `restore --fetch` hid the doubt of a source, and asked to be run again for ever

Status: fixed

## Who found it

Independent testing, on real processes, before release 0.7.

## How it showed

A loss was accepted, the record was destroyed, and a backup from before the loss was restored with `--fetch`. The plan had no `IN DOUBT`. After the nodes had fetched everything, the command said to run it again, each time.

## Cause

The plan finds a doubt by a part's last verdict, which only a reading shows. With `--fetch`, nothing has been read by then.

## Fix

The plan refuses `--fetch` if a part's log ends beyond an unsure cut, as it did for a known one. It says to restore without `--fetch`.

## Test

`rescue.TestARecordThatWasBegunAgainRevivesNothingAndDropsNothing`, which now plans each doubted source unread too.

## Cost

Such a source is refused for `--fetch` even if it has no verdict beyond the cut.
