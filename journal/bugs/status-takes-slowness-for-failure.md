# If every disk is very slow, `status` calls working shards and links broken

Status: open

## Who found it

The tests of real processes, on a machine whose syncs took seconds.

## How it showed

With syncs of 2 s on nodes and anchors, `status` says that a shard "commits nothing", and that anchors "can't reach" each other. Commits go on.

## Cause

By reading, a status waits at most 6 s for a shard's writes. An anchor answers greetings only between its writes, so a slow one misses its peers' time-outs.

## Fix

None has been tried. The mistake is on the safe side: `status --strict` fails.

## Test

`scenario.TestStatusBlamesNoWorkingShardOrLinkOnSlowDisks` is expected to fail.

## Cost

None.
