# Clients that start together dial more than once

Status: fixed

**Found by** a review of the tests. This one had been removed along with the mechanism that made it pass.

**How it showed.** A client whose first handshake waited in a node's queue for more than 850 ms also dialed another node. With handshakes of 25 ms in one queue, 100 clients made 167 of them.

**Cause.** A client couldn't tell a node with a long queue from one that hangs, and it must leave a hung one within a second.

**Fix.** We first tried a wait of 3 s for a handshake. The crowd then made one each, but three tests of leaving a hung node failed. No wait serves both cases.
A node now sends [signs of life](../signs-of-life.md) to the clients in its queue, and they dial no other for as long as those come.

**Test.** `TestCrowdThatStartsAtOnceShakesHandsOnceEach` in the root package, and `transport.TestClientInTheQueueGetsASignOfLifeAndKeepsItsPlace`. In `fleet-return`, 90,000 appliances made 1.00 handshakes each.

**Cost.** A node that hangs just after a sign holds its queue for 2.5 to 12.5 s.
