# A client that has gone over to TLS waits for TCP, although UDP passes again

Status: fixed

**Found by:** a check in which UDP was dropped, and then passed again just as TCP was cut.

**How it showed.** A call stayed `unknown` for its whole 20 s.

**Cause.** A client that had fallen back probed only the node of a sound connection. Without one, it only dialed.

**Fix.** A probe takes the search's turn after its first round, and after every eighth from there (`probeInTurn` in `internal/client/link/ticket.go`). So the client still keeps to [its 100 tries](../pacing-tries.md). A pong drops the silent connection, and wakes the calls.
We did not make such a path dark. That gives seven tries in eight to probes, so a client behind a firewall that never passes UDP would find a heal late.

**Test.** `scenario.TestAClientThatHasGoneOverToTLSFindsUDPAgainOnceTCPIsCut`
