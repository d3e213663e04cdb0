# An overload from a few busy clients serves under 1% in time

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** 64 clients of one name offered 22,000 commits a second to one core, with a patience of 1 s. In four runs, 10 to 40 a second ended in time, of 3,700 to 7,100 possible. The shards committed about 3,000 a second for callers who had gone.

**Cause.** The connections are paused for credit, so requests wait in their sockets. A loop knows the age of such bytes only when a poll is full, which takes 256 ready connections. So each request seems fresh, and no gate closes.

**To try.** Date every request by its `sent_ms`, and let replies be a connection's credits. A prototype served 3,200 to 8,100 a second.

**Test.** `scenario.TestAnOverloadFromABusyClientKeepsItsUsefulWork` is expected to fail. It asks for 90% of a rate that the cluster has just served, with under 0.1% of the commits unknown. Its peak is that of the links between the nodes.
