# On loopback, a skipped memory of release 0.4 comes back beside a block snapshot

Status: fixed

## Who found it

A review of [the fix for skipped memories](skipped-memory-comes-back.md).

## How it showed

A cluster on loopback stops under 0.4, and its next run has another memory directory. An admin resumes, and a commit is confirmed. With no reboot, block snapshots from the time of 0.4 are put back, and the anchors get their first directory again. The old lives go on, without the commit.

## Cause

A disk of 0.4 does not say where its memory is, so nothing can delete that. On loopback it never expires either.

## Fix

Before it takes a word, an anchor that has not found such a memory leaves a mark in `/dev/shm`, at a path that no setting and no user changes. The mark is in no snapshot, and lasts until a reboot, as the memory does. A memory of 0.4 goes on only if there is no mark, and only if it is under `/dev/shm` too, so that a logout deletes both or neither.
To delete the mark and keep the memory is to put the memory back, which is outside the fault model.
We weighed refusing every such memory, which would make each development cluster need `resume` as it is upgraded, and searching for it, which other users' directories defeat.
No rule of the protocol changes. To the exhaustive search, the case is the variant "the word does not count a fresh copy whose original runs".

## Test

`e2e.TestAMemoryOfThePreviousReleaseEndsOnceARunHasSkippedIt`, and `anchor.TestOnLoopbackASkippedMemoryOfRelease04StaysOver` on simulated machines.

## Cost

On loopback, with a memory directory outside `/dev/shm`, an anchor's upgrade from 0.4 counts as a reboot.
