# The gateway answered a lost If-Match race with 409

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** If another client had committed, the write was closed as `fenced`, and answered with 409 in place of 412.

**Cause.** A shard tests the fence before the head, and the gateway went by the reason alone.

**Fix.** A conditional write is 412 whenever the closure's head is not the expected one, unless the ID was resolved.

**Test.** `gateway.TestARaceLostToAnotherClientIs412`

**Cost.** None.
