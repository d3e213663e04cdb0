# The archiver wrote past lost segments, and reported no lag

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

A bucket's server restarted on a snapshot that was five seconds old. The archiver went on after the gap, and called the archive whole to within a second. A restore lost four fifths of the confirmed versions.

## Cause

The lag came from the tip that the writer remembered. The base was listed only once an hour.

## Fix

A writer now only claims a tip. Another task reads that tip and the last one that it had found back from the store, lists whatever lies between them, and only then makes it the status. For a base that is new to it, it lists everything. Damage makes the lag infinite until a new base is ready.

We first thought of checking the segment before each write. That misses an idle cluster, a standby, and a restart beyond the gap, and each would have needed a rule of its own.

## Test

`scenario.TestAFollowerNoticesThatItsStoreWasPutBack` and `TestAFollowerReportsNoLagForABaseUntilItHasListedAllOfIt`.

## Cost

One read of a header each second while idle, two while busy, and a listing for each segment with annexes. The lag includes the time that those take.
