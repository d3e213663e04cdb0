# A write whose intent could not be saved

## The problem

A write that failed while saving its intent returned an error, which means that it sent nothing. But the intent could be on the disk: the context had ended during the sync, or the sync had failed.
The directory then appended a record to drop it, which a crash could lose. The next call with that ID sends a saved request first. So an application that was told "nothing was sent",
and used the ID for corrected contents, could commit the contents that it had withdrawn.

The simulator had found this in 1 seed of 8,000, and we changed the checker to allow it. That allowance is gone.

## Options

| Option | |
|---|---|
| Never send a saved request whose contents differ from the call's | The caller of a reused ID would get no proof of that, and released programs expect one. |
| Sync the record that drops the intent | The disk has just failed or stalled, and the caller's time is up. |
| Every failed save is `Unknown`, as in the TypeScript client | A full or read-only disk would leave a doubt that only the cluster can end. |
| **`Unknown` exactly when the intent may be on the disk** | Chosen. The intent then stays, as it would have a moment later. |

The directory counts its writes. A save is an error if none has begun since the request was queued, apart from those that ran out of space before the end of their first intent.
The request then leaves the queue, so no log ever has it. An application's own store can't be seen into: its error counts as `Unknown` if the context has ended, and otherwise is believed.

The first version went by the count that `WriteAt` returned. But `os.File` returns 0 for a write that fails partway, so whole intents were on the disk while their callers heard that nothing was saved.
The simulated disk takes all of a write or none of it when it is full, and so hid that. Reading Go's source found it. The file's size now decides.
Likewise a rewrite that failed with "read-only" counted as nothing, though ext4 can give that error for the sync after the rename.

## The command

A `commit` line that was typed again while the cluster was out of reach exited 1, since it could not compare its contents with the intent's digest without the object's keys. Scripts read that as "not committed".
It now compares sizes, which needs no key. If an intent has the same size it exits 4, and names that ID. A line whose `--id` has an intent never exits 1 either.
