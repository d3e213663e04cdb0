# Anchors that know they are copies

## The problem

We put back the data directories of all nodes and anchors from saved copies. `status` was healthy, and a client with a new state directory got a signed closure for a confirmed commit.
The fault model called that beyond the budget, and left it to clients' proofs. But copying directories is how people really make and restore snapshots, and a client without a proof got a wrong answer.

The checks missed nothing that they looked for: the tests of this case required only that a proof halts the shard, and some relied on the old history being served until then.

## Options

| Option | Why not, or why |
|---|---|
| A counter outside `data/`, or in a TPM | Folders may be read-only, and are copied whole too. Few small machines have a usable counter. |
| Change times | `chown -R` and `chmod -R` change them, and container runtimes do that at each start. |
| Inode numbers alone | ext4 gives a freed number to the next file, so removing a directory and copying it back can reproduce them. |
| The identities of the two files of records | Copying in place keeps them. |
| A new file with every write | It would notice everything, but put a creation and a sync of the directory on the path of every commit. |
| **A witness file that names its own inode and birth time, replaced every second** | Chosen. An old witness that is copied in place lands in a newer file. |

The witness also names the two files of records, and a sequence number that was durable. That catches a restore of the records alone, and an `rsync` that skips the witness as unchanged.
A flag in the records says that a witness has existed, so a copy without it does not pass for the first release's data.

## What a mark does

The marks are saved before the witness is replaced, so no crash loses them. Each belongs to one node's record, and that node's next write clears it.

Within the budget a mark changes nothing. Beyond it, the assumption that few restarted anchors have forgotten anything is known to be false, so a node counts only anchors that have not restarted.
With three anchors that always means waiting. With five, two copies and three anchors that kept running are provably safe, and service goes on.
A running node waits too, though it has its record in memory: it may be a superseded clone, whose successor's claim the copies have forgotten.

A mark is a count, not a flag. Otherwise confirming today's move would also clear the mark of last week's restore, for a node that has been down since.

A witness that can't be replaced is only logged. An anchor's writes need no new space, and stopping on a full disk would have been a new outage.

## What we measured

- Eleven ways to put a directory back, with `cp`, `tar`, `rsync` and `mv`, were each noticed on ext4, XFS, overlay and tmpfs. `chown -R`, `chmod -R`, `touch`, renaming and hard links left no mark on any of them.
  `LEDGERLOCK_TEST_MOUNTS` gives `go test ./internal/operator/deploy` more directories to try.
- On each of ext4 and XFS we killed an anchor 20 times, and 10 of those times restarted it from what had reached its loop device, as after a power cut. None left a mark.
- A copy of a running anchor, written back in place, escaped if the anchor was killed at once, and was noticed if it had run for another 1.2 s.
- One node wrote to one anchor without a pause for 60 s, on ext4, on a busy machine. Writes in the 50 ms after each new witness took 0.65 ms on average (p99 2.9 ms), and the rest 0.57 ms (p99 2.6 ms).
  That is under 1% overall. Alternating whole runs with and without a witness told nothing: the machine's other work moved the median tenfold.

## What it changed in the checks

The tests of the last line of defence now confirm the restore as a move, which leaves the anchors as a snapshot of a block device would. Their assertions are the same.
The simulator's watcher used to count an anchor's syncs, which a witness's syncs would confuse. It now looks for the acknowledged record in the disk's durable bytes.

## The second that is left

A copy of a running anchor escapes if it is written back over the same files, and the anchor was killed before its next witness. That anchor then lacks at most one second of promises, and counts as restarted.
To notice it, something outside the files' contents would have to change with every write. The files' change times do, but `chown -R` sets them just as `cp -a` does.
Renaming a marker with each write would work, and would put a change of the directory on the path of every commit. We built neither.

The rename has since been built: see [bugs/witness-window-idle-disk.md](bugs/witness-window-idle-disk.md).

## Since feature level 2

The witness is only evidence for `resume`, and the counter is gone. See [anchors-fill-themselves.md](anchors-fill-themselves.md).
