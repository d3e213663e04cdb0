# A sudden overload leaves some writes of its first second in doubt

Status: open

**Found by:** Trying [credits](../credits.md) on ten times the peak.

**How it showed.** In the simulator, 800 clients went at once from nothing to ten times what their node could serve, with a patience of 1 s. Of 36,000 calls in 4 s, 1,647 ended as unknown by datagram, and 4,099 over TLS. At twice that node's capacity, none did.

**Cause.** A client learns that its node rations only from a reply, and the node begins to once a queue has stood for 100 ms. Whatever the fleet has sent by then is in doubt, unless the node can serve it within its callers' patience.

**To try.** A client could need a credit for its second call under way, even while no node rations. That would slow every burst, and would not help a fleet whose clients each send one.

**Test.** `scenario.TestTheOnsetOfAnOverloadLeavesNoWriterInDoubt` is expected to fail.
