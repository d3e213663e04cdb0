# Commits slowed down as the log grew

Status: fixed

## Who found it

Independent testing.

## How it showed

With 256 replicas and 3 GB of log, an idle node used 74 to 90% of a core, and p99 went from 5 ms to over 100.

## Cause

Each store asked for evacuees in each election time-out. That visited every segment, and every pin of each, under the lock that each write needs. So did each heartbeat's sizes, each checkpoint's collection of segments, and the start of each segment.

## Fix

The log keeps an index: the segments that are unpinned, those with entries that no store has, those worth leaving, and each shard's size (`wal/index.go`). Each change to a segment updates it.
A store that is kept holds a `Guard`, which is one number, where each change of the map used to pin and unpin every segment. A store no longer looks through its pins for one to weigh.

A store's opening, a replica's deletion, a quarantine and a purge's start still visit every segment, once.

## Test

`wal.TestChoresVisitNoSegmentThatIsSettled` and `wal.TestTheIndexAgreesWithTheSegments`. `wal.BenchmarkChores` does one replica's chores in a log of 24 shards, here on a busy machine:

| Segments | Before | After |
|---|---|---|
| 300 | 1.1 ms | 11 µs |
| 3,000 | 23 ms | 8 µs |
| 30,000 (1 TB) | 151 ms | 5 µs |

In the first case, the idle node then used 21% of a core before the 3 GB, and 22% after them.

## Cost

Each segment takes about 50 bytes more of memory, and 4 for each shard that pins it.
