# An archive that had been moved to a disk of its own went on beneath the mount point

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

The archive was moved to a disk, which was mounted at the old path. When the archiver later started before the mount, it reported a lag of 0.6 s for a commit that the disk lacked.

## Cause

[The mark](unmounted-archive-starts-anew.md) was an empty file, so the one that had stayed behind passed.

## Fix

Each run leaves a mark with a new random name, and records that. It leaves another if a copy takes the directory's place while it runs, which the first fix had missed. One ID for the life of the archive would not do, since a copy has it too.

## Test

`place.TestAnArchiveDoesNotGoOnWhereItWasCopiedFrom` and `TestAnArchiveThatIsCopiedWhileItRunsDoesNotGoOnInTheOriginal`.

## Cost

One empty file for each run. A directory that is put back to before the archiver's last start needs `--new-base`.
