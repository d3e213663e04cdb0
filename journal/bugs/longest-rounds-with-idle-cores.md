# A node with a quarter of its cores idle chose its longest rounds

Status: fixed

## Who found it

Our own benchmarks of 0.6.

## How it showed

At 130,000/s, a fleet's median was 7 to 9 ms for a few seconds. It then went to 18 ms at the same rate, and stayed there.

## Cause

A thread that waited for a core counted like one that ran. Each round begins with a burst of threads that wait for each other, so the node believed that it had no core to spare.

## Fix

Waits count only as far as the node's processors were busy. [The design](../the-slow-mode.md) has the trace.

## Test

`host.TestWaitsForACoreCountOnlyAsFarAsTheProcessorsWereBusy`

## Cost

At that rate the shorter rounds use up to one more core of twelve, which was idle. A node reads `/proc/stat` five times a second while it has calls.
