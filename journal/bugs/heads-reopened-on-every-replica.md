# Heads that are damaged on every replica can't always be rebuilt

Status: fixed

**Found by:** The work on [damaged heads](heads-damaged-on-every-replica.md).

**How it showed.** Three stores were at different entries, each had another damaged head, and a session had been opened on each of those objects between any two of the entries. Every rebuild failed, and nothing was deleted.

**Cause.** Opening a session moves a fence and leaves no record. Whether it did depends on the state of the shard at that entry, which only applying the log can tell.

**Fix.** A peer with an earlier store applies its log to those objects, in memory and with the real verdict table, and sends the result (`replica/rehearse.go`). The rebuild takes only the fence from it, and only if the head and the highest ID agree with its own records. Guessing the fence was rejected, since it could let a writer commit that was proved to be fenced out.

**Test.** `scenario.TestHeadsWhoseSessionsHaveChangedBetweenTheStoresAreRebuilt`, in which the last sessions commit afterwards, and those that they replaced are fenced out.

**Cost.** The peer decodes its log once for each patch, which was not measured. A peer of an earlier release sends no result.
