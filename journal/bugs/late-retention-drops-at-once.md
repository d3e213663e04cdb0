# A retention of `6m` was taken on trust, and dropped months of contents at once

Status: fixed

## Who found it

The project's own journal had admitted it.

## How it showed

`retention --contents 6m`, meant as months, dropped nearly all replaced contents within seconds.

## Cause

The unit is minutes, and nothing asked.

## Fix

The command refuses a value in bare minutes if it shortens either retention to less than the cluster's age, and says how to write each meaning.
We did not ask for a confirmation of every retention that drops something: that is what it is set for on a full disk, by scripts too, and the product can't tell `6h` from a slip.

## Test

`ledgerlock.TestMinutesThatMayMeanMonthsDropNothing`, in `cmd/ledgerlock`.

## Cost

A script that sets `30m` on an older cluster must write `30m0s`.
