# Two replies whose datagrams are interleaved destroy each other

Status: fixed

**Found by:** a scenario of rollouts, which failed in about one seed of 70.

**How it showed.** Two reads of one client had no answer for 2 s, with no fault.

**Cause.** A socket had one assembly, and a part of another reply replaced what that held. The calls were then sent again together, so it happened again.

**Fix.** Each tag has its own assembly.

**Test.** `link.TestRepliesWhosePartsAreInterleavedAreBothWhole`.
