# A restart or a new leader forgot a client's growth

Status: fixed

## Who found it

A review of the journal.

## How it showed

A client that had used up its day's growth committed again after the node had restarted. So it could fill a disk sooner than its quota allows.

## Cause

The leader counted growth only in its memory.

## Fix

From feature level 3 on, the leader logs a client's account with one of its requests, each time that it has risen by 1/256 of the limit (`quota/logged.go`). Every replica keeps the last one in its store, so it also reaches a wiped or new replica.
Starting every account as used up was rejected, since it would refuse honest clients after each failover. A note on each node's disk would not reach a new replica.
That a client within its quota could fill a disk too was [a bug of its own](default-quota-lets-a-disk-fill.md).

## Test

`scenario.TestAClientsGrowthOutlastsItsLeader` and `e2e.TestAClientsGrowthOutlastsARestart`.

## Cost

Such a request is about 30 bytes longer, and a store has a row for each client that has had one. Admission takes the meter's lock once more. That was not measured.
