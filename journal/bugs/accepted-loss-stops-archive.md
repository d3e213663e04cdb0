# After an accepted loss, healthy shards' new commits could not be restored while another shard refused

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

Two shards refused, and the loss of one was accepted. A restore then had 1 of the 26 versions of a shard that had served all along.

## Cause

The loss ended the old base, and the new one needed a cut of every range before a restore would take it. If the refusing shard had the first hashes, the new base held nothing at all, since only a shard's page said where the next shard starts.

## Fix

A reader lays a later epoch's unfinished base over the one before, and takes each range from the newest that has a cut of it. Such a base starts with a range for each shard, and its first header records their bounds.

We considered letting the old base go on across the loss. It could not have taken the commits of the lost shard's successor, whose history is another.

## Test

`scenario.TestHealthyShardsAreArchivedAfterALossWhileAnotherShardRefuses`.

## Cost

A new field in a base's first header. Release 0.4's commands call a base that has it damaged. A restore in this state reads two bases.
