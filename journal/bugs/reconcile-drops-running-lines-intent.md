# `reconcile` dropped the intent of a line that was still running

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

A `commit` line waited for a lost reply, while `reconcile` ran on the same state directory. The line then printed `unknown`, and its repeat committed a second time.

## Cause

`Open` dropped every intent of its own kind of caller, without asking whether its call had ended.

## Fix

An intent that may have committed stays while its call is under way, in any process (`drop` in `driver.go`).

## Test

`ledgerlock.TestOpenLeavesTheIntentOfACallThatIsUnderWay`

## Cost

Such an intent may be listed by more than one `Open`.
