# Writes were held, or met a dead connection, after an overload had ended

Status: fixed

**Found by:** Running `scenario.TestRationedWritesAreAnsweredRightlyAndGoOnAfterwards` with other seeds. By datagram, "the credits are lost" failed in 5 of 100.

**How it showed.** A second after the overload, a write ended with "the cluster is overloaded, so nothing was sent", or with no reply.

**Cause.** Only a call under way probed a silence, and an overload stretches the waits before a probe. So an impatient call on a dead flow or connection ended before it had found that out. The next calls were held for a whole lapse, and probed nothing.

**Fix.** Held calls go on with those probes (`watchSilence`). By datagram they do so only after a call has begun at a lapse, and the node has said nothing of credits since. All 100 seeds now pass.

**Test.** `scenario.TestHeldWritesGoOnWithTheProbesOfOneThatHadNoAnswer`. A commit follows the lapse after 1.2 s, and without the fix after 3.4 s. Only those seeds cover the connection.

**Cost.** A held client may send a ping, or dial, where it sent nothing. Its bucket pays for the probes by datagram, and for the dials.
