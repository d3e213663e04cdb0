# Tests relied on a single status

Status: fixed

**Found by** running the end-to-end tests while their processes were stopped for one or two seconds at random.

**How it showed.** A test of full disks failed, since `status --strict` did not say that the shards take no new commits. It said that they committed nothing.

**Cause.** The tests were wrong. A status shows what answered within about a second, so it rightly reports a stall or an election.
Eleven other places asked once, and required a healthy cluster or certain words.

**Fix.** Those that need a healthy cluster use `--wait`. The others ask until one status has all their words, and then require the same exit code as before.

**Cost.** None, since the product did not change.

**Later.** That fix made the test looser, so it was [replaced](../quick-ci.md#tests-that-are-strict-again).
