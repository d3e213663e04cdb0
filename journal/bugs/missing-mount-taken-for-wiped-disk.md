# A data directory that was not mounted was taken for a wiped disk

Status: fixed

## Who found it

The project's own journal had admitted it.

## How it showed

A node repaired itself onto the wrong disk, and the later mount was a rollback. An anchor used up its budget.

## Cause

All that a machine knew was under `data/`, so nothing could tell the two apart.

## Fix

A machine that finds `data/` on another file system than its folder notes that in the folder, as `data-is-mounted`. With that note it refuses a `data/` that has no marker and lies on the folder's file system. An empty disk that is mounted is still a wiped one.
There is no note if the folder can't be written, or for a bind mount within one file system. The systemd unit waits for the mount as before.

## Test

`folder.TestAMissingMountIsNotTakenForAWipedDisk` and `e2e.TestANodeWhoseDiskIsNotMountedDoesNotStart`.

## Cost

To give up a disk and start empty in the folder, an operator deletes the note, as the error says.
