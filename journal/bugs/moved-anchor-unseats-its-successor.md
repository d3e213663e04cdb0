# An anchor that was moved and then replaced kept unseating its successor

Status: fixed

## Who found it

Independent testing of the anchors' commands.

## How it showed

An anchor was given `move`, did not come up, and was replaced. When it returned, it unseated its successor seven times in 8 s. After two moves it took its place back in the map.

## Cause

One count stood for moves and replacements. `move` raises it in the anchor's folder without asking anyone, so that folder could have the successor's count, or a higher one.

## Fix

From feature level 3 on, the count's upper half counts replacements, and its lower half the moves since the last one.

## Test

`deploy.TestAReplacedAnchorsMovesDoNotUnseatItsSuccessor`.

## Cost

None.
