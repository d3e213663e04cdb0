# After a rotation, a large commit on a thin link waited for its own next attempt

Status: fixed

**Found by:** independent testing of the clients. No release has it.

**How it showed.** Four TypeScript callers committed 100 kB each over 200 kB/s, beside a quick rival, with a rotation every 4 s. They made 15 commits, and the slowest took 28 s.

**Cause.** Once a node has kept a refused attempt's ciphertext, the connection holds large uploads back until the next attempt has left. After a rotation that attempt is sealed afresh, so it was held too, until its turn had lapsed. The Go client had the same rule.

**Fix.** In both clients, an attempt with another ciphertext ends the wait for its ID. In Go, a ciphertext that was never used also prolonged each later wait, so each now has its own deadline.

**Test.** `link.TestAnAttemptThatIsSealedAfreshDoesNotWaitForItself`, its namesake in `clients/typescript/test/links.test.ts`, and `link.TestACiphertextThatWasNeverUsedProlongsNoLaterWait`. The same TypeScript run now made 43 commits, and the slowest took 6 s. Through a gateway, 12 such commits and 2 time-outs became 34 to 39 commits and none.

**Cost.** None was seen.
