# Under the defaults, one client can fill a disk in about eight days

Status: fixed

## Who found it

A review of the journal.

## How it showed

A client that replaces one object as fast as its default growth allows has committed more than the disk holds after eight days. The shard then takes no new commits from anyone until an admin makes space. Nothing is lost.

## Cause

Growth is a rate, live bytes count only the heads, and by default every version is kept for ever. [Keeping the count across restarts](one-client-fills-a-disk.md) only stopped a client from being quicker.

## Fix

A leader keeps each client's total, and logs it with its growth. In the last eighth of its disk, it refuses a client with the default growth whose total is over eight times the shard's part of the spare space.
That ceiling falls with the space, so the largest writers go first, and one alone leaves about a ninth of the disk. Its resolves and deletes then get 1 MiB a day, or they would fill the rest.

| Option | |
|---|---|
| A default retention | It drops history that users were promised. |
| A fixed limit on a client's total | It would in time shut out honest clients of a disk that has room. |
| Growth as a share of the free space | The disk never fills, but the greedy client takes nearly all of it, and every other client's limit shrinks with it. |
| Totals that retentions lower | They need each dropped version's author and size. A retention that frees space lifts the ceiling anyway. |

## Test

`quota.TestOneClientCannotFillADiskUnderTheDefaults`. It had only the meter, with no disk. It now gives the meter the space that is left, and adds small calls, a second client and a new leader every day.

## Cost

One more number in a row for each client that has sent 1/256 of a day's limit. A large honest writer on a disk that is seven eighths full needs its growth set. Many clients together can still fill a disk.
