# Finishing an upgrade excused every name from a loss that had yet to be released

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

`finish-upgrade` ran between an interrupted `accept-loss` and its repeat. A client then read an older version, and was not told. The same testing found that a late copy of `acknowledge --all` lowered the epoch of a later one.

## Cause

The change that leaves feature level 1 excused every loss in the map, and the acknowledgement for all names was a plain value.

## Fix

That change excuses only the losses that have been released, and from feature level 3 the value only rises. An entry that starts level 2 is applied as release 0.4 applied it.

## Test

`control.TestOnlyAReleasedLossIsExcusedAndNoExcuseIsTakenBack`.

## Cost

None.
