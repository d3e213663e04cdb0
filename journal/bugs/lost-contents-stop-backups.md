# A shard that had lost thousands of versions could not be backed up

Status: fixed

## Who found it

Independent testing.

## How it showed

With about 8,700 lost versions and 40 MiB of later commits, `backup create` started its copy again and again.

## Cause

The command asks the other copies for each placeholder before it reads on. A frame can have thousands, and the source gave up after 12 s. A replica that searches its own disk for them takes as long.

## Fix

A source waits four time-outs longer for each placeholder that it has sent. The command asks each copy once for a chunk. The first case then took 42 s.

## Test

`scenario.TestABackupGetsPastManyLostContents`

## Cost

An asker that hangs with its connection open holds a snapshot of a damaged store for that much longer. The command now [keeps its connections](salvage-times-out-while-mending.md), but each chunk takes a round trip.
