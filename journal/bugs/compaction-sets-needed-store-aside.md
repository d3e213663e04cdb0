# A compaction that meets damage sets the store aside, though the quorum needs it

Status: open

**Found by:** Independent testing of the fixes to damaged stores, as a suspicion.

**How it showed.** One of three nodes was down, and a second had a damaged head that no caller read. After a few checkpoints it set its store aside. Without them it kept the store, as it should.
With 150 objects the copy was too short for a writer to notice, and the damaged object could be read afterwards.

**Cause.** Any error of Pebble's background work fails every later flush (`store/db.go`), and a replica gives up a store in which a checkpoint fails.

**What was tried.** With such damage ignored, the replica kept its store. But Pebble repeats the compaction at once: the idle node used 140% of a core, against its peer's 5%, and after 100 checkpoints it had 751 tables, against 178.
An hour of that under load may cost more than the copy, so we took it out again. A fix has to pace those compactions, and bound the tables that pile up.

**Fix, in part.** If the quorum needs the store, the replica opens it again without compactions, and rejoins with its own log (`replica/damage.go`). The store is then replaced like one in which a scrub has found damage.
Each look-up reads more tables meanwhile, so it is given up after about 128 checkpoints.

**Why the limit stays.** Without it the test would pass, and a pause for one copy would become a slowdown with no bound, on a replica that every commit needs.
In one run on files in memory, a look-up of an absent object took 14 µs after 8 checkpoints, 188 µs after 128, 617 µs after 512 and 10.7 ms after 2,048.
Cutting the damaged range out would let compactions go on, but its rows would then read as absent, which is a wrong answer. We built neither.

**Test.** `scenario.TestAStoreThatCannotBeCompactedStaysWhileTheQuorumNeedsIt`. `store.TestAStoreTakesWritesAfterACompactionHasMetDamage` gets through 100 checkpoints, and is expected to fail before 200.

**Cost.** The replica leaves its group for as long as its store takes to open.

Known issue: A replica whose compactions meet a damaged block keeps its store for about 128 checkpoints while another replica is down. It then sets the store aside, and the shard has no quorum until that has been copied from a peer. Bring back or replace a node that is down without delay.
