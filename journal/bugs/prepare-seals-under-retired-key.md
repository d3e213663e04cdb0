# `Session.Prepare` sealed under a key that an emergency had already retired

Status: fixed

## Who found it

Independent testing.

## How it showed

A client without a connection called `Prepare` and `Submit` two seconds after `keys rotate --emergency`, and the request was closed.

## Cause

Such a client predicts its keys. A `Commit` seals again if the guess was wrong, but a prepared request can't.

## Fix

`Prepare` fetches the keys whenever they are a guess.

## Test

`scenario.TestAPreparedRequestIsNotSealedUnderKeysThatAnEmergencyHasRetired`.

## Cost

Without a connection, `Prepare` takes a round trip.
