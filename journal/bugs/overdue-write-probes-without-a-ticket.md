# An overdue write at the gate crashed a client whose ticket had gone

Status: fixed

## Who found it

`rotation-storm`, with 30,000 clients on the same three cores as their servers. No release had it.

## How it showed

A process of the load ended with a nil pointer in `sendDatagrams`, after an emergency rotation.

## Cause

A process that is far behind can begin a write after its deadline, and before its context has ended. Such a write had less than no time, so even a gate with no queue counted it as doomed, and had it probe the node.
Dropping a ticket opens the gate, and that probe then had no ticket. We worked this out from the stack, and the test gives the same crash.

## Fix

An open gate dooms no write. This one waits for its context to end, and sends nothing.

## Test

`link.TestAnOverdueWriteAtTheGateSendsNothingOnceTheTicketIsGone`.

## Cost

None.
