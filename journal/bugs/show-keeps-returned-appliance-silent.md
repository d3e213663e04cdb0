# `rollouts show` kept an appliance silent after it had come back

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

It had been off when a `--watch` ended.

## Cause

`Show` dropped the returns that it found.

## Fix

It applies them to its own copy of the records.

## Test

`scenario.TestAnApplianceThatReturnsAfterTheWatchIsShownAsApplied`

## Cost

None.
