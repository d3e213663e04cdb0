# On a thin line, a gateway with many large writes under way confirmed none

Status: fixed

## Who found it

Independent testing.

## How it showed

35 callers each sent 1 MiB over a line of 8 Mbit/s, and repeated that after each 503. After 30 s no write was confirmed any more, though most had committed.

## Cause

The connection's queue was longer than the time-out, so each upload ended after its caller had left. The repeat found its intent, and uploaded it again from the back of the queue.

## Fix

The repeat of a saved request of over 64 KiB first asks for its verdict, as one without an intent already did.

## Test

`ledgerlock.TestTheRepeatOfALargeWriteThatHasCommittedUploadsNothing`.

## Cost

Such a repeat takes a round trip more if its ID has no verdict.
