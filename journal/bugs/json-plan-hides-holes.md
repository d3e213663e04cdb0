# `accept-loss --json` showed a salvage with holes as if nothing were missing

Status: fixed

## Who found it

Independent testing of salvages and losses.

## How it showed

The plans for a salvage that lacked 31 receipts, and for a whole backup, were equal.

## Cause

The JSON had none of the gaps that the text lists, nor a child that is lost with its parent.

## Fix

It has `parts`, as the plan of a restore does, and `lost_child` and `unborn`.

## Test

`recoverycmd.TestAPlanInJSONNamesAllThatItsSourceLacks`.

## Cost

None.
