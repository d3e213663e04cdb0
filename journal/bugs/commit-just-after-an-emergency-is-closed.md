# An emergency rotation closed a `Commit` that began after it

Status: fixed

## Who found it

The scenarios, when datagrams became the default. No release had it.

## How it showed

A client without a connection began a `Commit` after an emergency rotation had ended, and within 10 s of its last answer. It was closed as `key_retired`.

## Cause

No notice reaches such a client, so it sealed with the retired keys. The emergency had dropped its ticket's key too, so the request went over TLS, where it was closed.

## Fix

A `Commit` whose keys are a guess doesn't go over TLS in place of a datagram until the client has fetched the keys. If they are retired, it is sealed again, with the same ID and writer.
That is for a request that was too large for datagrams, found the client busy, or was refused at once. One that has waited is still closed by an emergency, and so is one whose refusal was lost.
The shard could have turned every such request back. But it can't tell those that waited through the emergency, which are meant to be closed.

## Test

`scenario.TestACommitThatBeginsJustAfterAnEmergencyIsNotClosed`.

## Cost

Such a `Commit` takes one more round trip and one more sync, even with no emergency, if its client has no connection.
