# Clients that start together dial more than once

Status: open

**Found by** a review of the tests. This one had been removed along with the mechanism that made it pass.

Known issue: A client whose first handshake waits in a node's queue for more than 850 ms also dials another node. So a large fleet that starts at once makes more handshakes than it needs, and gets in later. Spread the starts over some seconds.

**How it showed.** With handshakes of 25 ms in one queue, 100 clients made 167 of them.

**Cause.** A client can't tell a node with a long queue from one that hangs, and it must leave a hung one within a second.
A queued node once sent a byte ahead of its handshake to say that it was alive. That was dropped, since it made no measurable difference to a long queue, and slowed a short one.

**Fix.** We tried a wait of 3 s for a handshake. The crowd then made one each, but three tests of leaving a hung node failed, among them `TestFirstDialThatHasReachedAMachineGetsMostOfASecond`.
Both cases look the same to a client for that first second, so no wait serves both. Only a sign of life from the node could, and that is what was measured and dropped.

**Test.** `TestCrowdThatStartsAtOnceShakesHandsOnceEach` in the root package is back, and is expected to fail.

**Cost.** None.
