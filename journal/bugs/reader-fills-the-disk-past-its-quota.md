# A read-only client filled every replica's disk, past its quota

Status: fixed

## Who found it

Independent testing of how nodes serve requests.

## How it showed

A client with a growth limit of 1 MiB a day sent a true proof as evidence, again and again. In 70 s a node's data grew by 912 MiB, for good.

## Cause

Evidence is logged, and no quota counted it. Nor did one count the repeats of a client that was over its limit. One small commit in a full segment keeps the whole segment.

## Fix

Both count as growth. With no growth left they are slowed and never refused, since evidence may have to halt a shard and a repeat ends a doubt. The slow pace is now 50 calls or 25 KiB a second, whichever is less. That alone came to over 2 GiB a day, so these calls also have a daily allowance of their own: the growth limit again, or 64 MiB if that is more.

Answering evidence without logging it was rejected: only the log may judge it, or replicas could differ on a halt.

## Test

`TestEvidenceAndRepeatsCountAsGrowth` in `internal/testing/scenario/admission_test.go`, and `quota.TestSmallCallsCannotOutgrowTheLimitForLong`. On real processes, 480,000 proofs now left 2 MiB.

## Cost

A client with no growth left gets about 15 proofs a second judged, by calculation, and at worst one in two seconds once that allowance is gone too. Nothing else was measured.
