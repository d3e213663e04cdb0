# A client's watches ended at half of its name's limit

Status: fixed

## Who found it

The independent record.

## How it showed

Of one client's 66,000 watches, 464 ended with `ErrInvalid`.

## Cause

A connection had a limit of its own, and a client puts all its watches on one.

## Fix

That limit is gone. The name's limit bounds a connection too, and only delays a watch.

## Test

`scenario.TestOneConnectionMayHaveAllOfItsNamesWatchesAndNoMore`.

## Cost

None.
