# After one write met another's lock, a watcher never saved its proofs again

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

A watch shared its state directory with a rollout for 4 s. It printed three more versions, and was killed. Their loss was accepted, and `get` on that directory did not report it.

## Cause

The writer ended after a failed write. Only heads that the log had not already lacked started it again.

## Fix

The writer tries again 2 s after it has met the lock, and 10 s after a failed write, until the client is closed (`internal/client/intent/writer.go`).

## Test

`intent.TestHeadsThatCouldNotBeWrittenAreWrittenLater`

## Cost

A client on a full disk tries a write every 10 s.
