# Reads were not counted against the gateway's 64 MiB

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** 900 slow readers of 1 MiB took the gateway to over 1 GiB.

**Cause.** Only writes took room.

**Fix.** A read takes room for the largest contents, and gives back the excess. That alone would let 64 reads of a shard that is down hold up everything, so it first asks for the head, with no room taken.

**Test.** `gateway.TestAReadHoldsRoomUntilItsAnswerHasLeft`

**Cost.** A read through the gateway takes two round trips to the cluster, and took one.
