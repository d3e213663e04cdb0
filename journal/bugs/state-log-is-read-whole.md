# The state directory's log grew to 12 times its state, and every process read all of it into memory

Status: fixed

## Who found it

Independent testing.

## How it showed

Callers repeated 100 writes of 1 MiB ten times at a gateway that was over its quota. After a clean stop the log had 1,100 MiB, and `get` of one byte took 2,250 MiB of memory.

## Cause

Each repeat appends its request again. A client with 16 intents counts as busy, and so tolerated that much garbage, even as it closed. A reader took the whole file at once, and copied every request in it.

## Fix

A reader of a long log leaves the superseded requests out, in two passes. A client that closes counts as idle, and only 64 MiB of intents earn a busy one more garbage. The same `get` now takes 258 MiB.

## Test

`intent.TestAReadersMemoryFollowsTheStateAndNotTheLog` and `intent.TestAClientThatClosesLeavesLittleGarbageHoweverManyIntentsItHas`.

## Cost

A log of over 8 MiB is read twice.
