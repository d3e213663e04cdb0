# A table's row was dropped if its first cell started with #

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A store number `#1042` or an `#N/A` kept two appliances from being frozen, with exit 0.

## Cause

Any such row passed for a comment. Repeated headings were not compared either.

## Fix

Numbers and spreadsheets' errors are cells. Any other row that starts with # and has a name in a later column is refused, unless a space and text follow the #. So are headings that come again in another order.

## Test

`enrolment.TestListsAsPeopleSaveThem`, `enrolment.TestUnclearListNamesLineAndCause`

## Cost

None.
