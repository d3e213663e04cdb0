# An old `move` sent a new set of anchors to dead addresses

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** New anchors got the names of removed ones, and within 5 s the map had them at the removed ones' addresses.

**Cause.** The nodes' `addresses.json` still had those names, with a higher count of moves.

**Fix.** `anchor remove` leaves a value in the map for each name, and such a name is never given again. Names that an earlier release removed left no trace, and are not covered.

**Test.** `e2e.TestANewAnchorNeverGetsARemovedOnesName`

**Cost.** About 30 bytes of the map for each removed anchor.
