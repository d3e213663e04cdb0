# `restore` takes a forged backup

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

Whoever could write to a backup's place could change its map, its access log and its parts, and mend the checksums.

## Cause

A backup was not signed.

## Fix

The admin signs the manifest. A node's seal, as an archive has, would not do: a salvage is taken while nodes serve nothing, a combination is made offline, and a node seals any hash for an archiver.
A forger can strip the signature, so an unsigned backup needs `--trust-unsigned` if it names a record, or if the record is as old as the cluster. One that passes for release 0.5's is marked in the plan, and its token differs.

## Test

`e2e.TestARestoreTakesNoForgedBackup`.

## Cost

`backup combine` needs an admin's profile to sign its result.
