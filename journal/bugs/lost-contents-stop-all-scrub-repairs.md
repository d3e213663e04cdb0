# One unreadable version kept the scrub from ever repairing a store

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

A replica logged that it had found a damaged store, and still ran on it a minute later.

## Cause

A replica waits while a peer is copying its store. The peers' repeated requests for the lost contents counted as that.

## Fix

A request for contents no longer counts, and neither does a copy that comes no further than that peer has come before.

## Test

`scenario.TestLostContentsDoNotKeepAScrubFromReplacingAStore`.

## Cost

None.
