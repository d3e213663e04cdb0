# An overload from a few busy clients serves under 1% in time

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** 64 clients of one name offered 22,000 commits a second to one core, with a patience of 1 s. In four runs, 10 to 40 a second ended in time, of 3,700 to 7,100 possible. The shards committed about 3,000 a second for callers who had gone.

**Cause.** The connections are paused for credit, so requests wait in their sockets. A loop knows the age of such bytes only when a poll is full, which takes 256 ready connections. So each request seems fresh, and no gate closes.

**Fix.** Every request is dated by its `sent_ms`, and a connection's replies carry its [credits](../credits.md). An admin's flood is rationed too. If the client's own line is the limit, it holds new writes back by itself, and sends the newest of those that are queued first.

**Test.** `scenario.TestAnOverloadFromABusyClientKeepsItsUsefulWork`. Without the fix, 3,449 of its 4,800 calls ended as unknown.

**Cost.** A request with no deadline has six more bytes.
