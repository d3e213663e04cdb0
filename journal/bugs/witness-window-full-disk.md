# On a full disk, anchors that were put back in place went unnoticed at any age

Status: fixed

## Who found it

We knew of it, and had documented it. Independent testing of the storage showed it on real processes.

## How it showed

The anchors' disks were full. Every machine was copied, a commit was confirmed, and five seconds later all were killed and put back in place. `resolve` signed `closed` for the confirmed ID.

## Cause

A new witness needs a free block. Without one the old witness stayed valid, and the anchor only logged that.

## Fix

The [counter](witness-window-idle-disk.md) is an empty file whose names all have one length, so renaming it needs no space. A start reuses the file that is there.
Where a file system refuses even that, the anchor exits without answering, so it never acknowledges what a copy could take back unnoticed. We had no full copy-on-write file system to try.

## Tests

`anchor.TestRecordsThatArePutBackInPlaceAreNoticedAtOnce`, `deploy.TestAnAnchorNoticesThatItWasPutBackUnderTheSameWitness` and `anchor.TestAnAnchorThatCannotMoveItsCounterAcknowledgesNothing`.

## Cost

That of the counter. An anchor needs one free inode at its first start on this release.
