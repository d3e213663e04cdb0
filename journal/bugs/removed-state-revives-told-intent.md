# A running program wrote a settled intent back into a removed state directory

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

A gateway had read a line's intent, which a repeat then settled. The directory was removed, and the gateway wrote again. A later commit of those contents was given the old receipt, and was never made.

## Cause

A process that found no log kept every intent that it had read, though it had not seen their drops.

## Fix

It keeps only those of its own calls that are under way (`internal/client/intent/read.go`).

## Test

`ledgerlock.TestARemovedLogIsNotWrittenAgainWithIntentsThatOthersHaveSettled`

## Cost

Its own intents in doubt go with the directory, as they do when no process runs.
