# A small first wave closed moved objects three at a time

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

A plan with a first wave of 3 ran after another rollout had changed all of its 20,000 objects. It closed 2,451 in a minute.

## Cause

Each round took only as many objects as the wave lacked, and moved ones never fill it. Each round stored a record, and listed the whole fleet.

## Fix

A run closes the moved objects in bulk when it looks the ID up, and looks again after any round that falls short. The same case takes 3 s.

## Test

`scenario.TestMovedObjectsTakeNoRoundsOfASmallWave`

## Cost

A rollout that stops has closed the ID on every moved object, and not only on those that it reached.
