# An abort that got no answer said that there was no such rollout

Status: fixed

**Found by:** Independent testing, before the release of rollout plans. Under faults, 13 aborts exited with `not_found`. We traced that by reading.

**Cause.** After closing an ID that has no plan, an abort asks whether anything can run without one. A call that failed there counted as "perhaps", which ends in `not_found`.

**Fix.** The call's own error is returned.

**Test.** `fleet.TestAnAbortThatGetsNoAnswerDoesNotSayThatThereIsNoRollout`.
