# A follower missed a rollback once a history retention had passed its cursor

Status: fixed

## Who found it

A review of the journal. It is what remained of [a bookmark's misjudgement](bookmark-misjudges-dropped-records.md).

## How it showed

In the simulator, after an admin's false word, the follower got only a `dropped` gap, and kept a version that no longer existed.

## Cause

A bookmark names records, and the retention had dropped those.

## Fix

From feature level 3 on, the shard's state lists the index and time at which each of the last 512 leaders began, and a bookmark names its own. Terms would not do, since a cluster that is put back elects the same term at the same index.

The first version also took a leader's round of reads for an entry, and the simulator found the replicas' states apart.
The second compared tenures only within an epoch. So once the rolled-back cluster had been restored, the follower went on without a `rewind`.

## Test

`scenario.TestAFollowerNoticesARollbackThoughARetentionHasPassedItsCursor`.

## Cost

Each election changes the state twice. A cursor gets this protection with its first page after the upgrade. After a loss, a cursor that a retention has passed may be rewound further than it had to be.
