# A replacement of the CA that release 0.3 began serves every client of the old CA

Status: fixed

## Who found it

A review of the journal.

## How it showed

Until `keys ca retire`, such a cluster serves any client that the stolen key has signed.

## Cause

That release made no list of the clients, and its new CA's certificate says so.

## Fix

The exception is deleted: without a list, no client of the old CA is served, and the handshake says why.
It had been kept since a list that is made later needs another certificate for the CA on every machine. But two releases have passed, and a replacement is meant to last hours.

## Test

`transport.TestARotationWithoutAListServesNoMadeUpClient`.

## Cost

A cluster that is still in such a replacement must give out the new profiles, and run `keys ca retire`, before its upgrade.
