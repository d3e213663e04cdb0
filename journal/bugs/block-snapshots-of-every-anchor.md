# Block snapshots of the nodes and too many anchors look like a restart

Status: fixed

## Who found it

We did, when we designed the anchors.

## How it showed

On real processes, every machine's `data/` was on one ext4 image. We copied the image, confirmed a commit, and mounted the copy in its place. `status` was healthy, and `resolve` signed `closed` for that ID.

## Why no fix is possible

Take two runs that are the same up to the snapshot. In one, the machines are then off until some time. In the other they confirm a commit, and are put back at that time.
From then on every byte on every disk, every clock, and every message from a client without a proof is the same in both. So the cluster does the same in both.
In the first run it must serve, since it promises to come back from a power cut. So it serves in the second.

Nor can it serve and only withhold the closure. In the first run, a request that was lost with the power must get its verdict, and `closed` is the only true one.
Calling every ID from before a power cut too old to tell would leave those callers in doubt for ever, and a read would still show the older head.

Only state that the snapshot leaves alone can tell them apart, and an anchor on another machine is just that. A counter in hardware would be another, but a virtual machine's is in its snapshot.

The same argument covers an anchor's original directory that is put back after it has run on a copy, and folders from `init` that are installed a second time on emptied machines.

## What has been fixed

- Files that are written back in place are noticed [at once](witness-window-idle-disk.md), and [on a full disk](witness-window-full-disk.md).
- After an accepted loss, [a retention no longer hides](retention-hides-lost-version.md) a version that such a rollback took.

## What could be narrowed, and was not

- A client's proof of a closure or a fence could count as evidence too. That needs a new kind of log entry, and so a new feature level, and helps only once that client calls.
- Within one epoch, a head that a retention has dropped is taken on trust. Doubting it would stop every client that has been away for a retention, with no loss to acknowledge.
- A second record outside `data/` would notice an original that is put back. A service may not write there, and the folder is often moved whole.

## Test

`scenario.TestSnapshotsOfEveryMachineGiveNoSecondVerdict` was expected to fail.

## How it was closed

The argument above assumes that a cluster must return from a total power cut by itself. At feature level 2 it does not: [only anchors that remember may vouch](../anchors-fill-themselves.md), and otherwise the nodes wait for `resume`.
`scenario.TestSnapshotsOfEveryMachineGiveNoAnswer` and `TestAnchorsThatKeepTheirMemoryExposeSnapshotsOfEveryDisk` assert it. Until an upgrade is finished, the old rule and this bug stay.
