# A node that had moved was never reached if another was down

Status: fixed

**Found by:** Independent testing of the core, in a recorded round. The second release has it too.

**How it showed.** One node of three was stopped and moved, and another died meanwhile. With two nodes running again, no shard had a leader 45 s later.

**Cause.** The others learned the new address only from the map. The control group changes the map, and it needed the moved node for a majority.

**Fix.** A node gives its own new address in the exchange of maps, and tells the control group's members whenever the change of the map fails. They dial it there until the map has as many moves. A node is believed only about itself, and its certificate is checked at each dial as before. Nodes of earlier releases ignore the field.

The first form of the fix [never forgot an address](move-undone-leaves-peers-dialing.md).

**Test.** `scenario.TestANodeThatHasMovedIsReachedWhileAnotherIsDown`.

**Cost.** One more field in `MapNews`.
