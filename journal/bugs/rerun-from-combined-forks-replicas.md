# An accept-loss that went on from another backup forked the replicas

Status: fixed

## Who found it

Independent testing of salvages and losses.

## How it showed

`accept-loss` began from a salvage with a hole, and was interrupted while the node that had the upload was down. It was repeated from that salvage's combination with a backup. One replica then had the hole and two did not, so they judged a client's proof differently. A confirmed commit was later signed closed.

## Cause

The command and the replicas knew a source only by its shard and its last index.

## Fix

The map's record of a loss has a digest of the seed (`backup.SeedDigest`). The command refuses any other source, and so does each replica. A restore records the digest too, since `accept-loss` can upload to a restored shard that has yet to serve.

The file's own hash would not do: an archive has no such file, and its frames are cut differently at each reading. A replica reads the seed once before it imports it, because a failed import leaves rows behind.

A loss that release 0.4 began has no digest. Its repeat is refused, and the admin accepts the loss of the unfinished successor instead. From feature level 3 the control group takes no loss without a digest.

## Test

`scenario.TestAnInterruptedLossGoesOnOnlyFromItsOwnSource`, `TestAReplicaStartsANewEpochOnlyFromTheSeedThatTheMapNames`, and `control.TestALossMustNameItsSeedOnceEveryNodeChecksThat`.

## Cost

A replica reads its seed twice, and the command hashes it once more. The time was not measured.
