# A very short history retention kept an upgraded shard from restating its objects

Status: fixed

## Who found it

The simulator, once archives were also made of clusters that start at feature level 1.

## How it showed

An archive never had a whole base, since two shards' stores never became complete. The history retention was half a second.

## Cause

Twice in an election time-out, a leader logs the first of these that is due: a release, the retention's clock, or a step of restating. A retention below eight time-outs is due every time.

## Fix

A step of restating is logged beside the others.

## Test

`scenario.TestAShortRetentionDoesNotHoldUpRestating`

## Cost

None.
