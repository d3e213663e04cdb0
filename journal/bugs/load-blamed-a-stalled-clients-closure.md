# The tests' load took a stalled client's closure for a fault

Status: fixed

**Found by** running the end-to-end tests under the race detector on a busy host.

**How it showed.** In `e2e.TestASplitKeepsReceiptsClosuresFencesAndWatches`, whose keys rotate every second, six of eight writers got `key_retired` at once.

**Cause.** The load excused that closure only if the closed call itself had lasted through two rotations. But a client that stalls reads an old reply afterwards, and seals its next call by that reply's keys.
Stopping the test's process for one to two seconds gave such closures: the closed calls took under 50 ms, and the calls before them 2 s.
Pausing a node or the anchors gave none. Nor did steady starvation, under which all of 347 closures were excused.

**Fix.** The load counts from the start of the call before. It still requires two rotations since the writer's last commit.

**Cost.** None, since the product did not change.

**Later.** That fix made the test looser, so it was [replaced](../quick-ci.md#tests-that-are-strict-again).
