# A shard stayed down long after its stores were mended

Status: fixed

## Who found it

Independent testing with a record of clients' requests.

## How it showed

The stores of two replicas could not be written for 80 s. Once they could, the shard still served nothing 35 s later.

## Cause

The pause between a failed replica's tries doubled up to 10 minutes, whatever had failed and whoever was waiting.

## Fix

The pause is at most 10 s while the store does not open, or while no node leads the shard.

## Test

`scenario.TestAShardServesSoonAfterItsStoresAreMended`.

## Cost

More tries, and more lines in the log. On real processes a commit passed 9 s after the repair, in one run.
