# An overload collapses if impatient callers are not held back

Status: open

## Who found it

A review of the journal.

## How it showed

Callers that gave up after 1 s got 2% of the capacity. That concerns the TypeScript client, and Go clients that commit rarely.

## Cause

Their requests are answered too late, and come back as resolves, which take the rest of the capacity. Only a Go client that has just met the queue holds back.

## Fix

None yet. [An earlier entry](../shedding-late-calls.md) has the rules that were tried on the nodes' side.

## Test

`scenario.TestAnOverloadLeavesNoRareImpatientWriterInDoubt` imposes the delay, since work takes no time in the simulator. It is expected to fail.

## Cost

None yet.
