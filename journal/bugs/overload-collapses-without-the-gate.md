# An overload collapsed if impatient callers were not held back

Status: fixed

## Who found it

A review of the journal.

## How it showed

Callers that gave up after 1 s got 2% of the capacity. That concerned the TypeScript client, and Go clients that commit rarely.

## Cause

Their requests were answered too late, and came back as resolves, which took the rest of the capacity. A Go client's gate let a write through once it had been closed for three patiences, so it held back none of a rare writer's.
The TypeScript client had no gate. It did not say how long its callers wait, so nodes served the calls of those who had gone, and it sent copies to a node that was behind. Go's reads did not say so either.

## Fix

- A gate lets no write through while the queue is over half of its time. It sends a ping in that write's place, whose answer names the queue again.
- The TypeScript client has the same gate, and waits for a node that says that it is behind.
- Both clients state their patience in every call on an object, so an overloaded node drops those that have expired. Evidence of a rollback is always served.

[An earlier entry](../shedding-late-calls.md) has the rules that were tried on the nodes' side alone. [Callers that state no deadline](overload-misses-callers-without-deadline.md) are still not held back.

## Test

`scenario.TestAnOverloadLeavesNoRareImpatientWriterInDoubt`, `ledgerlock.TestReadsAndLookupsSayHowLongTheirCallersWait`, and two in `clients/typescript/test/links.test.ts`. They impose the delay, so they show the rules, and not the rate that results.
One run on a very busy machine offered 12,000 commits a second from 4,000 Go clients to one core. It left 9,441 in doubt against 17,696 before, and committed 2,346 a second against 2,701. Neither run collapsed, so that does not test the rare writers.

## Cost

A read is about 10 bytes longer. A client's first write in an overload can still end in doubt, since only a reply tells it of the queue.
