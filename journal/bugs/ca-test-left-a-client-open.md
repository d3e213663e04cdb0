# The test of a leaked CA left a client open

Status: fixed

**Found by** running the end-to-end tests under the race detector on a busy host.

**How it showed.** In `e2e.TestReplacingALeakedCA`, the second `keys ca retire` refused, since the client "busy" was connected with an old profile.

**Cause.** The test was wrong, and the refusal right. The test stopped that client's commits, but never closed it.
An idle client connects again some seconds after its node restarts, so the test passed only if it got to its end first.

**Fix.** The test closes the client when it stops it.

**Cost.** None, since the product did not change.
