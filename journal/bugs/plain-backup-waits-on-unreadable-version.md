# A plain backup never ended if one version was unreadable everywhere

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

One version's contents were damaged on all three replicas. `backup create` copied the shard from each in turn for ever, and ignored `--timeout`.

## Cause

It retried without a bound, and every frame put off the time-out.

## Fix

If a copy has met damage, none has succeeded and every replica answers, the backup fills in contents from the others, and leaves out those that none has, with a `DAMAGED` line. While a replica is away it still waits, since that one may have them.
Only a source's first three copies put off the time-out, and a store whose records are damaged on every replica ends the command with that cause.

Our first version waited until every replica had met the damage. On an idle shard a follower can be one entry behind at each try, so that never came, which another seed of the test showed.

We did not make it fail on the lost version. A cluster that has lost one version for good would then never get a scheduled backup again.

## Test

`scenario.TestAPlainBackupGetsPastContentsThatNoReplicaCanRead`.

## Cost

Such a shard is read up to the damage from up to every replica, and then in full. The command exits 0, so a job that cares must look at `lost_contents`.
