# An archiver started a new archive beneath the mount point of its disk

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

It restarted before the disk was mounted, and reported a lag of 0.2 s. A restore from that disk had version 1 of 11.

## Cause

A missing directory passed for a new one.

## Fix

The archiver leaves a mark in the directory, and records that in its state directory. From then on every call requires the mark, so a missing disk is an outage. `--new-base` marks the directory again.

## Test

`place.TestAnArchiveIsNotStartedAgainBeneathItsMountPoint`.

## Cost

An archiver of a directory needs a state directory. After the archive's directory has been deleted whole, it needs `--new-base`.
