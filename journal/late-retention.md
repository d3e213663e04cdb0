# A retention that is set late

## The problem

The runbook's cure for a full disk is to set a contents retention. But a sweep covered at most 30 s of history, and ran only after a checkpoint,
which comes every 10 to 20 s. So a year's backlog took months. A shard that took no entries made no checkpoints, and collected nothing.

The checks missed it because every long run had its retention from the start, where 30 s a checkpoint is just enough. The one test that changed it had seconds of history.

## Options

| Option | |
|---|---|
| Loop inside the checkpoint until nothing is due | The next checkpoint waits for hours, and the replica stops taking entries once its memory is full. Not built. |
| A collector in a task of its own | The pins and the count of unflushed bytes belong to whoever writes, so both would need locks, also against imports. Not built. |
| **Bounded steps that take turns with checkpoints** | Chosen. There is still one writer, and a checkpoint waits for one step at most. |

A step takes in every mark that is due, up to 128 marks, 16 segments or 32 MiB of records. While steps find work, a replica rests for as long as the last one took, and takes another.
Otherwise it looks every three election time-outs. The range of a sweep that is on time is as before, since narrow ranges copy more ([retention.md](retention.md)).

Three smaller things also stood between the command and free space:

- A store follows a retention only once it is durable, which was up to 20 s later. A change now brings the checkpoint forward.
- Pebble frees deleted rows only as more are written. After a backlog, or at once when space is short, the store now compacts the swept range itself.
- Each step of dropping history reads every object's last receipt again. A step now takes at least as many new records as that.

A history retention still drops nothing until one whole retention has passed. That is a rule of the log, and protects against wrong clocks.

## Measured

One run, with three nodes on one virtual disk, on 32 cores that other jobs kept overloaded. We wrote 150,000 versions of 16 KiB to 2,000 objects, and then set a retention of 5 s under 1,000 commits/s.

| | |
|---|--:|
| One node's data, each second from then | 2,761, 2,297, 1,849, 1,414, 716, 175 MiB |
| p50 and p99 of the live commits, over 10 s before | 7.9 ms, 21 ms |
| Over the 10 s that include the catching up | 10.9 ms, 53 ms |

So each of the three nodes freed about 500 MiB a second. We did not measure a backlog of months on real disks.
