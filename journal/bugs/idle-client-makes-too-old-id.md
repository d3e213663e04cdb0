# A client that had lost its connection made an ID that was too old to tell

Status: fixed

## Who found it

Independent testing of accepted losses.

## How it showed

After a loss, an idle gateway whose node had been wiped gave out an ID that could never commit.

## Cause

`NewID` used the floor that its last connection had brought.

## Fix

Without a connection it first tries for a second to reach a node. In an outage it still makes an ID, as before.

## Test

`ledgerlock.TestANewIDIsAboveAFloorThatRoseWhileTheClientHadNoConnection`.

## Cost

In an outage, `NewID` takes a second.
