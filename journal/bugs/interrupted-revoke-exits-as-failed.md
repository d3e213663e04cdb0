# A `revoke` that was interrupted exited as a plain failure, though the name was revoked

Status: fixed

## Who found it

`TestARestoreKeepsARevocationThatNeverFinished`, on a busy machine.

## How it showed

The signal came after the access log had the revocation, and before the command had heard so. It exited 1, where 4 means that the outcome is unknown.

## Cause

Only the last of three steps, the wait for every shard, marked its error as unknown.

## Fix

Every error after the log's answer is `ErrNotEverywhere`. A call that ends while it waits for that answer gives `ErrMayBeRevoked`. Both exit 4.

## Test

`scenario.TestARevocationWhoseReplyIsLostIsUnknown` loses the replies from each moment of the call on.
