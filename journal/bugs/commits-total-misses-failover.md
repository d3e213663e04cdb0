# `commits_total` lost commits at a failover

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

After nodes were paused under load, the sum of the counter was 12 to 69 short of the number of versions.

## Cause

A commit was counted where its call was answered. A leader that loses the lead drops its calls, though the next may commit their entries.

## Fix

The process that led in an entry's term counts it when it applies it, even as a follower. It still misses entries that it never applies, because it restarts or is given a copy of the store, and those of a term in which it answered no call.

Counting on whichever replica leads when it applies the entry was rejected. A new leader applies its predecessor's entries before it serves, and some of those have been counted.

## Test

`TestCommitThatTheNextLeaderFinishesIsCountedOnce` in `internal/testing/scenario`. Its first version passed without the fix, because the commit never reached the leader.

## Cost

Not measured.
