# Tests relied on a single status

Status: fixed

**Found by** running the end-to-end tests while their processes were stopped for one or two seconds at random.

**How it showed.** Two tests of full disks failed, since `status --strict` lacked the words about disk space. It reported groups that committed nothing, or a node that did not answer.

**Cause.** The tests were wrong. A status shows what answered within about a second, so it rightly reports a stall or an election.
Eleven other places asked once, and required a healthy cluster or certain words.

**Fix.** Those that need a healthy cluster use `--wait`. The others ask until one status has all their words, and then require the same exit code as before.

**Cost.** None, since the product did not change.
