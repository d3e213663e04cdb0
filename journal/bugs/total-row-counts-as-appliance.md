# A spreadsheet's row of totals counted as an appliance

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

A list that ended with `Total` enrolled a client of that name, and a rollout created its object.

## Cause

The word is a well-formed name.

## Fix

A list is refused, with the line, if a name is one of the words that spreadsheets use for such a row, or is a number in a row that starts with one.

## Test

`enrolment.TestUnclearListNamesLineAndCause`

## Cost

An appliance that is really called `total` must be enrolled by itself.
