# Under the defaults, one client can fill a disk in about eight days

Status: open

## Who found it

A review of the journal.

## How it showed

A client that replaces one object as fast as its default growth allows has committed more than the disk holds after eight days. The shard then takes no new commits from anyone until an admin makes space. Nothing is lost.

## Cause

Growth is a rate, live bytes count only the heads, and by default every version is kept for ever. [Keeping the count across restarts](one-client-fills-a-disk.md) only stopped a client from being quicker.

## Fix

Not tried, since each way takes something from users of release 0.4. A default retention would drop history that they were promised. A default limit on a client's total would in time shut out honest clients.
The shard could refuse only its largest writers once the disk is nearly full. That needs each client's total in the store, kept right through retentions and splits.

## Test

`quota.TestOneClientCannotFillADiskUnderTheDefaults` is expected to fail.

## Cost

None yet.
