# Of two sets that were added at once, the second moved the first one's anchors

Status: fixed

## Who found it

Independent testing of sites.

## How it showed

Two `anchor add` commands picked the same free names. Both could exit 0, and the map had the first one's anchors at the second one's addresses. By reading, a late copy of `zone set` or `zone prefer` undid later changes too.

## Cause

Those changes named no version of the map, and the control group takes a known anchor's name for a replacement.

## Fix

`Resizer.Change` gives every change a version, and `AddAnchors` plans again if the map has moved on. `anchor replace` stops if its anchor was replaced or removed meanwhile.

## Test

`deploy.TestTwoSetsThatAreAddedAtOnceGetTheirOwnNames` and `TestALateCopyOfAChangeUndoesNothing`.

## Cost

One more read of the map for each such command.
