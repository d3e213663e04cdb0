# A version that was rejected on a full disk was installed again after a restart

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A version filled the disk and cut the link. The agent went back, and reported that. After room was made and the agent restarted, it installed the version again.

## Cause

The record was saved only by writing a new file, which needs room. The next agent found the trial's record.

## Fix

A trial begins by writing a mirror of the record beside the file, padded to hold its failure. Each save overwrites the mirror in place, and then replaces the record. A serial number says which of the two is newer, and a torn mirror fails its checksum.
Saving more often, or at the agent's end, would still have lost the rejection in a restart on a disk that stays full. Taking a file with the good contents as a sign of a rejection would have been a guess.

## Test

`agent.TestARejectionOnAFullDiskOutlastsAPowerCut`

## Cost

Each save during a trial has more syncs, and the mirror takes 15 KiB. A file system that copies on write, such as Btrfs, may refuse even a write in place once it is full. That was not tested.
