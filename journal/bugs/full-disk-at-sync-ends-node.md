# A node exits if a full disk shows only at the sync

Status: open

## Who found it

A review of the manual.

## How it showed

On a file system such as NFS, a node exits when its disk fills. It also exits if a store's manifest can't be written. Its next start recovers.

## Cause

A write whose outcome is unknown stops the process, since the page cache may no longer match the disk.

## Fix

Not tried. The node would have to go through its start again by itself.

## Test

`scenario.TestANodeOutlastsAFullDiskThatShowsOnlyAtTheSync` is expected to fail.

## Cost

None yet.
