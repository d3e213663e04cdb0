# After a move was undone, the peers went on dialing the abandoned address

Status: fixed

**Found by:** Independent testing of the fixes. No release has it: it came with the fix of [moved-node-unreachable-without-quorum](moved-node-unreachable-without-quorum.md).

**How it showed.** One node was down. Another was moved to a wrong address, started, and moved back. Nothing served for 45 s, though two nodes of three ran.

**Cause.** A peer kept a node's own word for its address until the map had as many moves, and the map never got that move.

**Fix.** A peer forgets the address when the node stops giving it.

**Test.** `scenario.TestAMoveThatIsUndoneBeforeItIsRecordedIsForgotten`.

**Cost.** None.
