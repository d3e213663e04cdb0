# A replacement of the CA that release 0.3 began serves every client of the old CA

Status: open

## Who found it

A review of the journal.

## How it showed

Until `keys ca retire`, such a cluster serves any client that the stolen key has signed.

## Cause

That release made no list of the clients, and its new CA's certificate says so.

## What was tried

Nothing is changed. Requiring a list would shut out the whole fleet at the upgrade, and a list that is made later needs another certificate for the CA on every machine. `keys ca retire` ends it.

## Test

`transport.TestARotationWithoutAListServesNoMadeUpClient` is expected to fail.

## Cost

None.
