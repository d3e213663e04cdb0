# A simulated cluster did not recover

Status: not traced

**Found by:** The simulator, seed 710170 at the commit `dd50631`.

**How it shows.** One node was dead for good, and every quorum needed another that lost 10% of its packets. Leaders kept stepping down. The failure was not about a verdict.

**Cause.** It is not known.

**Test.** There is none yet. Replay it at that commit: `go test ./internal/testing/sim -run Replay -seed 710170 -v`.
