# A write that waited for the gateway's 64 MiB was refused as invalid

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** During an outage, the waiting writes got 400, which tells a caller not to send again.

**Cause.** The caller's 30 s to send ran while the gateway was not reading, and any failed read was a bad request.

**Fix.** The time starts afresh after the wait, and a body that comes too late gets 503.

**Test.** `gateway.TestAWriteThatWaitsForRoomKeepsItsTimeToSend`

**Cost.** None.
