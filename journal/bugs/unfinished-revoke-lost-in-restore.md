# A revocation that never finished was missing after a restore

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

One shard was down, so `revoke` timed out, with the revocation recorded and in force. The cluster was restored from an earlier backup, and served that client.

## Cause

The command updated the admin's copy of the register only after every shard had committed the revocation.

## Fix

It also does so after a failure or an interrupt, for up to five seconds. A command that is killed outright leaves that to the next one that updates the register.

## Tests

`e2e.TestARestoreKeepsARevocationThatNeverFinished`, which failed before.

## Cost

A `revoke` that fails may take five seconds longer to end.
