# revoke waited for a shard that had the revocation, but not the newest keys

Status: fixed

## Who found it

A review of the journal.

## How it showed

While any shard stayed a rotation behind, `revoke` did not finish.

## Cause

The scheduler reported a revision of the keyring as installed only if every shard had it under the newest generation.

## Fix

It reports the lowest revision that all shards have.

`revoke` still waits for a shard that has no majority in reach. Such a shard may be serving beyond a partition, so returning would be a wrong answer. Only a lease from the control group could rule that out, and every commit would then depend on that group.

## Test

`control.TestARevisionIsInstalledThoughAShardStaysARotationBehind`

## Cost

None.
