# A memory that one run had skipped came back, and restored disks served

Status: fixed

## Who found it

Independent testing of the anchors.

## How it showed

The anchors ran once with another memory directory, or with none. An admin resumed, and a commit was confirmed. With the first directories and restored disks, the old lives went on warm, and the ID was signed `closed`.

## Cause

The word assumes that the earlier lives are over. A life in a directory that a process does not use is only paused, and only the disk told it of its successor.

## Fix

The disk names each memory directory that its lives have used. An anchor deletes the others before it takes a word, and refuses the word if it can't. A disk that fails to name one has been put back, which the word's budget counts.
We weighed having a remembered life ask its peers, but those are as stale. Distrusting memory beside a copied disk would miss block snapshots. To the exhaustive search, the case is the variant "the word does not count a fresh copy whose original runs".
A directory that is hidden from a run, by a rename or a mount, and then returned, has been put back, which is outside the fault model.
Independent testing of this fix showed that a disk of release 0.4 names no memory. If the anchor finds none either, it takes no word for 61 s, by when any has expired. Memory on loopback never expires, so there a memory of 0.4 goes on only beside a disk that is no copy.

## Test

`anchor.TestAMemoryThatWasSkippedEndsWithTheWord`, `TestTheWordWaitsUntilASkippedMemoryHasEnded` and `sim.TestASkippedMemoryReturnsWithOldDisks`.

## Cost

After a change of the anchor's user, a word waits until someone has deleted the earlier user's directory.
