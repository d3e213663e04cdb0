# Writes were held, or met a dead connection, after an overload had ended

Status: open

**Found by:** Running `scenario.TestRationedWritesAreAnsweredRightlyAndGoOnAfterwards` with other seeds. By datagram, "the credits are lost" failed in 5 of 100.

**How it showed.** A second after the overload, a write ended with "the cluster is overloaded, so nothing was sent", or with no reply.

**Cause.** Only a call under way probed a silence, and an overload stretches the waits before a probe. So an impatient call on a dead flow or connection ended before it had found that out. The next calls were held for a whole lapse, and probed nothing.

**To try.** Let held calls go on with those probes. A trial of that passed all 100 seeds.

**Test.** `scenario.TestHeldWritesGoOnWithTheProbesOfOneThatHadNoAnswer` is expected to fail.
