# A key rotation ended `bench` before it measured

Status: fixed

**Found by:** `bench.TestRun`, which failed twice on a busy machine. Its cluster rotates keys every second.

**How it showed.** The run ended with `object "kept/0000004": ... was closed as key_retired`.

**Cause.** The set-up commits once on each object, in a session. A session's commit that waits through two rotations, or an emergency one, is closed. The set-up took any closure for a failure. The closure itself was right.

**Fix.** The set-up commits again after such a closure. A closure as fenced or head moved still counts as a wrong answer.

**Test.** `bench.TestARotationDoesNotEndTheSetUpOfARun`. Its first form rotated before the commit, and passed without the fix, since the client had heard of the new key. It now rotates while the commit is being written.

**Cost.** None.
