# An archiver that stood by exited at a passing refusal

Status: fixed

## Who found it

Independent testing of buckets, on release 0.4.

## How it showed

The bucket answered `403 RequestTimeTooSkewed` for 8 s, and the standby exited.

## Cause

It took a count of zero segments to mean that its credentials had never worked. Every 403 counted as a refusal of them.

## Fix

It records that the store has admitted a write, even one that lost a race. A wrong clock is no refusal.

## Test

`scenario.TestAFollowerThatStandsByOutlastsARefusal` and `place.TestAWrongClockIsNoRefusalOfTheCredentials`.

## Cost

None that we know of.
