# An unfinished `record move` blocked every restore, and every other place

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

A move to a disk that filled up closed the old place. No other place was taken, and `enroll` failed. If the cluster was lost then, `restore` asked for a `record move`, which needs the cluster.

## Cause

The move closed the old place before it had copied anything, and its test of the new one wrote no bytes.

## Fix

It copies first, and holds back the first entry, so that the copy never passes for the record. Once it has closed the old place, any admin who reads the record finishes the move, with no cluster.

A place that has had the record before gets no early copy. The random test showed why: the copy hid that place's pointer, which earlier backups and old maps follow.

## Test

`adminrecord.TestWhereverAMoveStopsTheRecordIsReadWithNoCluster`, and `TestSeveralAdminsAndCrashesLeaveOneHistoryInADirectory`.

## Cost

An abandoned move leaves a partial copy, which reads as damaged. A place that fills up within the last three writes, or during a move back, must be given room before the record takes another entry.
