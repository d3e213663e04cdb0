# `shard split` failed while a loss was being accepted

Status: fixed

**Found by:** Independent testing of accepted losses, as a suspicion. It was then shown on real processes.

**How it showed.** `shard split --to 4` ran beside `accept-loss`. It made one split, and exited 1 with "shard 3 is being moved or made".

**Cause.** The command waited for a shard that was moving, but not for a new epoch that had yet to be released. The control group refuses to split either.

**Fix.** It waits for both (`splitNext` in `cmd/ledgerlock/shard.go`).

**Test.** `TestASplitWaitsUntilALossHasBeenAccepted` in `cmd/ledgerlock`

**Cost.** If `accept-loss` was interrupted, the split fails only at its time-out.
