# `accept-loss` did not say that a revoked admin had signed its backup

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

`restore` said so of a backup, and `accept-loss` offered its token for the same one with no such line.

## Cause

It judged the signature by an empty record.

## Fix

It reads the record, and its token confirms the doubt, as a restore's does.

## Test

`e2e.TestAcceptLossSaysThatARevokedAdminHasSignedItsBackup`.

## Cost

The plan of `accept-loss` from a backup needs the record, as its confirmation always did.
