# One damaged head, and damaged values on the other two replicas, stopped the shard

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

No store could be copied, though two had all heads and one had all values.

## Cause

Heads and values had to come whole from one source. A store with damaged values sent nothing at all.

## Fix

The [rebuild](heads-damaged-on-every-replica.md) takes values as it takes heads, and a peer answers it without reading its own values. An earlier store vouches for values only if the entries in between hold nothing but requests that change none.

## Test

`scenario.TestDamagedHeadsAndDamagedValuesLoseNothing`.

## Cost

As for that rebuild.
