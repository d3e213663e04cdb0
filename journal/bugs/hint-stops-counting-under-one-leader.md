# A write passed another directory's `Open`, though the same leader had answered it before

Status: fixed

## Who found it

Independent testing, by reading. One run in 17 on real processes may have shown it.

## How it showed

A `Put` got its hint while the shard's last entry was empty, as after an election. Another directory of its name then opened the object, and the `Put` committed.

## Cause

A hint counts as an answer only if the log's answer has the same tenure. That changed between empty and other entries, and not only with the leader.

## Fix

The tenure is the first entry of the leader's term.

## Test

`ledger.TestTheTenureChangesWithTheLeaderAlone`.
