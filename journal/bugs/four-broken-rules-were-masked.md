# Four broken rules survived their tests

Status: fixed

## Who found it

`.ci/long`.

## How it showed

It caught 1,213 of 1,217 rules.

## Cause

In each case another mechanism gave the test the result that it expected.

## Fix

| Rule | Change |
|---|---|
| An earlier acknowledgement covers a later loss | The test acknowledged the earlier loss again only for one machine. It now does so for the name too. |
| An agent acknowledges a loss for its whole name | The break made it acknowledge only for its machine. It now does what its name says. |
| The spare map is never read | Stores keep a map too. The rule now names the unit test of the two files. |
| A copy that does not fit never starts again | The replica deleted its whole store instead. The test now checks that the store stays. |

## Test

`ledgerlock-break` catches all four.

## Cost

None.
