# A signed loss said that lost versions had come through

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

A cluster was restored from Monday's backup, a client committed versions 2 to 6, and Tuesday's backup was then restored in its place. The client was told that only what followed version 5 was lost.

## Cause

The shard named its last version from an epoch no later than the proof's. That is the client's too only if the shard descends from the proof's epoch.

## Fix

If it does not, the shard signs a loss with no kept version, and the client sees `KeptUnknown` (`lost` in `internal/server/ledger/loss.go`). Only the reply changes, so replicas of two releases still store the same.

Our first version did so always, and `e2e.TestAnEarlierRestoreStartsAfterALaterOneHasServed` failed: it loses one version, and expects the one before to be named. The client's receipt has that one's hash, so the shard now names it if the hashes agree.

## Test

`scenario.TestALossNamesNoKeptVersionOfAnotherHistory`.

## Cost

A client also gets `KeptUnknown` when one backup is restored twice and it has lost several versions of an object, or its proof is of a read. There the version that used to be named was right.
