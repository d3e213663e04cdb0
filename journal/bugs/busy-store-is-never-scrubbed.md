# A scrub never ended while contents came faster than it read

Status: fixed

## Who found it

Independent testing.

## How it showed

Above 3.5 MB/s of commits on a node, damage to old records stayed unseen until the load ended.

## Cause

The scrub went through the live keys with no upper bound, and so followed the newest pointers for ever.

## Fix

When it comes to a kind of row, it notes the last key of that kind, and stops there. A checkpoint saves that key with the scrub's place, so restarts don't move it either. A check has the same bound.

## Test

`store.TestAScrubEndsThoughContentsComeFasterThanItReads`

## Cost

A store has one more row, `y`. Earlier releases ignore it, and a store without it sets a new bound.
