# An ended key that nobody has recorded can be certified again

Status: open

## Who found it

It is what is left of [a bug that independent testing found](revoked-key-is-certified-again.md).

## How it showed

A key was enrolled below feature level 5, or a restore has lost its record. A program passes it to `Join` with a replacing token that a named admin has made, and gets a certificate. So does `enroll --request`, under another name, or for a key that `ca.register/` lacks, such as a named admin's. The remedy is to make a new key, as the `join` command does.

## Cause

Earlier releases kept no enrolled key in the cluster, and the first admin's notes have only clients' keys.

## What is fixed

The first admin's `finish-upgrade` and `restore` now copy the noted keys into the access log. So every node refuses those, for any admin's token and under any name. That takes about 20 bytes and a name for each key, and was not timed for a large fleet.
`e2e.TestAKeyThatThePreviousReleaseHasRevokedIsRefusedOnceItsNotesAreImported` shows it.

## Why it is open

The notes lack admins' keys, those from before release 0.5, and all if `ca.register/` is lost. For those the fact was never recorded, and nothing shows that a key is new. Refusing every such name would leave no way to replace or readmit it. See [the design](../ended-keys.md).

## Test

`scenario.TestATokenRefusesAnOldKeyThatNobodyHasRecorded` is expected to fail.
