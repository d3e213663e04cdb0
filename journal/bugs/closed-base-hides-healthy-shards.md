# A closed base hid the healthy shards' later commits

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A shard was lost after the archiver had closed its old base, and before the new one was ready. The archiver went on storing the other shards' commits, but a restore read only the closed base.

## Cause

A reader laid an unfinished base over an older one only after a loss or damage. Otherwise it took the older one to be going on, which a closed one is not.

## Fix

An unfinished base lies over a closed one too. Each range comes from the base that has more of it.

## Test

`scenario.TestAShardThatIsLostDuringAHandoverHidesNoOtherShardsCommits`.

## Cost

A restore in that state reads both bases.
