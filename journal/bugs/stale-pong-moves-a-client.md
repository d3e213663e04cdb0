# A late pong for a call that has ended makes a client send its next call twice

Status: open

**Found by:** a scenario of a large fleet's client behind a growing queue.

**How it showed.** A read took 2 s, and its probe's pong came after the reply. The client moved to that probe's socket, and sent its next read again. That read then counted as lost once, and so brought a dial.

**Cause.** `takePong` does not ask whether the silence that caused the probe has ended.

**To try.** Close the other node's socket when the client's own node answers, unless the client is leaving that.

**Test.** `scenario.TestAClientOfALargeFleetBacksOffAsTheNetworksQueueGrows` is expected to fail.
