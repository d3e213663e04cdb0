# Anchors that were put back in place within a second of the copy went unnoticed

Status: fixed

## Who found it

We knew of the window, and had documented it. Independent testing of the storage showed it on real processes.

## How it showed

Every machine was copied while it ran, a commit was confirmed, and all were killed within a second. The anchors' files were written back in place, and the nodes were restored.
`status` was healthy, and `resolve` signed `closed` for the confirmed ID.

## Cause

The witness is replaced once a second. Until then, the copy's witness still names the files that are there.

## Fix

An empty file, the counter, has the state's sequence number and a hash of its own identity in its name (`internal/server/anchor/counter.go`).
Each write syncs the state, renames the counter, syncs the directory, and only then answers. A counter that is ahead of the state, is another file, or is missing after the state has recorded it, shows a copy.
An anchor that can't rename its counter exits, as it does when it can't write its records.

The two syncs can't overlap. A counter that became durable first would make a power cut look like a copy, and allowing it to lead by one write would hide the loss of that write.

At first the witness went on syncing the directory too. One simulator seed in 200 gave that sync an error, which lost the counter's rename without the counter's hearing of it. While the anchor serves, only the counter now syncs the directory.

## Tests

`anchor.TestRecordsThatArePutBackInPlaceAreNoticedAtOnce`, which also cuts the power, and `deploy.TestAnAnchorNoticesThatItWasPutBackUnderTheSameWitness`, on real file systems. Both failed before.
`anchor.TestALossOfPowerDuringAWriteLeavesNoMark` checks the other direction.

## Cost

Each of an anchor's writes has a second sync. We ran `ledgerlock bench` twice for 6 s on each build, with three nodes and three anchors on three cores and one ext4 disk, on a machine that was busy with other work.

| Commits a second | p50 before | p50 after | p99 before | p99 after |
|--:|--:|--:|--:|--:|
| 100 | 4.3, 4.4 ms | 5.4, 5.9 ms | 7.3, 7.6 ms | 11.8, 29.1 ms |
| 2,000 | 9.2, 8.9 ms | 13.4, 13.7 ms | 20.5, 20.9 ms | 23.5, 25.3 ms |

A tool that copies a busy anchor may now find that a file has vanished.
