# A compaction that meets damage sets the store aside, though the quorum needs it

Status: open

**Found by:** Independent testing of the fixes to damaged stores, as a lead.

**How it showed.** One of three nodes was down, and a second had a damaged head that no caller read. After a few checkpoints it set its store aside. Without them it kept the store, as it should.
With 150 objects the copy was too short for a writer to notice, and the damaged object could be read afterwards.

**Cause.** Any error of Pebble's background work fails every later flush (`store/db.go`), and a replica gives up a store in which a checkpoint fails.

**What was tried.** With such damage ignored, the replica kept its store. But Pebble repeats the compaction at once: the idle node used 140% of a core, against its peer's 5%, and after 100 checkpoints it had 751 tables, against 178.
An hour of that under load may cost more than the copy, so we took it out again. A fix has to pace those compactions, and bound the tables that pile up.

**Test.** `store.TestAStoreTakesWritesAfterACompactionHasMetDamage` is expected to fail.

**Cost.** None.

Known issue: If a compaction meets a damaged block, the replica sets its store aside at its next checkpoint, even while another replica is down. The shard then has no quorum until that store has been copied from a peer. Bring back or replace a node that is down without delay.
