# A full simulated disk made one story take over half an hour

Status: fixed

## Who found it

A full run of CI, which had ended but for this test.

## How it showed

`TestALossIsAcceptedFromAnArchive` used one core for ten minutes, and had started 23 million goroutines. Its seed 2 took 4 s with several threads, and 36 s with one.

## Cause

Pebble retries a failed flush at once, each time in a new goroutine. A simulated test has one thread, so each switch of the run gave a whole time slice to such retries. We first took it for a loop in the product.

## Fix

The simulated disk yields before it reports that it is full. Seed 2 now takes 4 s on one thread. No result of a run depends on it.

## Test

None, since speed is not asserted.

## Cost

None.
