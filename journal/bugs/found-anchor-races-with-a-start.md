# A node could record an anchor's new address before it was ready to make calls

Status: fixed

## Who found it

CI, under the race detector.

## How it showed

A data race in one run of a test that moves a whole cluster. After a slow start, the node would have used a nil pointer.

## Cause

The links to the anchors start while the node is being made. News of a moved anchor started a call after a fixed pause, whether or not the event loops existed.

## Fix

The news waits in a mailbox, which the node reads once it has started.

## Test

`e2e.TestAWholeClusterMovesToNewAddressesForGood` with `-race` showed it, though not in every run.

## Cost

None.
