# A read failed while another process's write found the state directory full

Status: fixed

## Who found it

Independent testing of the state directory.

## How it showed

About 3% of `get` commands exited 1 with `EOF`, beside a gateway that kept trying a write too large for the disk.

## Cause

The failed write cut the log back between the reader's look at its size and its read.

## Fix

A reader that has no lock starts again after a short read.

## Test

`intent.TestAReadOutlastsAnotherProcessCuttingTheLogShort`.

## Cost

None.
