# An idle client of a fleet of over 200 takes about 4 s to leave UDP that has just been blocked

Status: open

**Found by:** the design of [one bucket](../one-bucket.md), which accepted it. Release 0.6 took under a second.

**Cause.** Such a client has one quick try, which goes to another node. It dials only after three probes, since a crowd's dials keep a narrow network full, and it can't tell the two apart.

**Tried.** With a dial at 700 ms, the model's crowd took about 30 s in place of 11 to 16. Stating `packets_per_second` brings the second back.

**Test.** The last case of `scenario.TestAClientOfALargeFleetLeavesBlockedUDP` is expected to fail at 1 s, and holds it to 5.
