# A restore of the state directory right after `reconcile` frees a paused gateway's write

Status: fixed

## Who found it

Independent testing of the fixes.

## How it showed

A gateway was paused through a `reconcile` and a restore of its state directory. A dead program's write in its socket then committed.

## Cause

The mark in the log is the only trace of the `Open`, and the restore takes it before the gateway has read it. The log then has the very bytes that the gateway last read.
A directory that is replaced also takes the gateway's lock with it. So the next `reconcile` does not wait for the gateway, and a write within 100 ms after it may get one needless 503.

## Fix

The trace of an `Open` has to be something that no restore puts back. Each `Open` now changes the inode of `intents.log.lock`, whose change time no program can set, and logs that stamp with the one before. A process that finds a stamp which the log does not explain knows that marks may be missing. The stamp is never compared with a clock.

A write that began before that moment is then closed, which also covers a paused command or program. The gateway answers 503 instead, since its caller may still be there. A request goes on if any such `Open` would fence it anyway: the object has never had a writer, or the fence that it replaces is this process's own from before.

A gateway takes its lock again in a replaced directory, and the first `reconcile` there gives it time to.

| Design | Why not |
|---|---|
| Count the loss of the lock's file as an `Open` | It misses a restore that rewrites the files in place. |
| Watch the log's own change time | A later append by another process hides the restore. |
| A pipe for each process in the directory | Programs that copy the directory fail on it. |

At first a reader took a stamp for a restore's if it met that in the middle of another process's `Open`. The record now covers every stamp between the two that it names.

## Test

The stamp has since given way to [a fact in the shard](../opens.md). `gateway.TestAWriteThatWaitedInItsSocketDoesNotFollowAnErasedOpen`, and the erased marks in `ledgerlock.TestNoWriteThatBeganBeforeAnOpenCommitsAfterIt`.

## Cost

A write that is under way while its state directory is restored, removed or given another owner may be closed, though no `Open` came. A gateway's older connections may each get one 503. [A `chmod` or a hard link](chmod-or-snapshot-closes-writes.md) does the same.
Each read or write of the log takes a `stat` or two more. An `Open` appends two more records, and waits for the file system's next tick if the stamp has changed in this one. The first `reconcile` in a new or restored directory takes 200 ms longer. The code for Windows and macOS has been compiled, but not run.
