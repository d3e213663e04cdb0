# On loopback, a skipped memory of release 0.4 comes back beside a block snapshot

Status: open

## Who found it

A review of [the fix for skipped memories](skipped-memory-comes-back.md).

## How it showed

A cluster on loopback stops under 0.4, and its next run has another memory directory. An admin resumes, and a commit is confirmed. With no reboot, block snapshots from the time of 0.4 are put back, and the anchors get their first directory again. The old lives go on, without the commit.

## Cause

A disk of 0.4 does not say where its memory is, so nothing can delete that. On loopback it never expires either.

## Fix

None. Such a memory is refused beside a copied disk, but a block snapshot looks just like the first start after an upgrade. Refusing that too would make every development cluster need `resume` as it is upgraded. Run the new release once with the old memory directory, or reboot.

## Test

`anchor.TestOnLoopbackASkippedMemoryOfRelease04StaysOver`.

## Cost

None.
