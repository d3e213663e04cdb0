# An old cursor could be taken for one of another history

Status: fixed

## Who found it

Independent testing, by reading the code.

## How it showed

Only in a unit test. A cursor that rested on a leader's empty entry, behind a history retention, would have been refused as rolled back about 511 elections later. No release had it.

## Cause

An empty entry takes the time of the tenure before it. Once that was trimmed from the list, it took the time 0, which differed from the bookmark's.

## Fix

Such a tenure is unknown, like those that have been trimmed.

## Test

`ledger.TestTrimmingTheTenuresGivesNoPositionAnotherOne`

## Cost

Such a cursor is too old to judge one election sooner.
