# One shard without a disk made the whole salvage fail

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

The control group's three machines were destroyed, and one shard with them. The salvage failed on that shard, and `restore` takes only a backup of every shard. So the healthy shards lost all since the last backup.

## Cause

The first error ended the command, and nothing could combine two backups.

## Fix

A shard that can't be read gets an empty part, with `EMPTY` and `NOT READ` lines. The command fails only if it reads no shard at all.
That alone would make the operator choose between two losses, so `backup combine` writes a backup with whichever part of each shard reaches further (`internal/operator/rescue/combine.go`).

## Test

`scenario.TestASalvageGoesOnWithoutAShardAndAnotherBackupFillsTheGap`.

## Cost

One more command, and the space for a third backup. A salvage that used to fail now exits 0, and calls itself incomplete.
