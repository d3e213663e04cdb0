# One damaged head on the last disk left a salvage with nothing

Status: fixed

**Found by:** Independent testing of the recovery tools, and then a scenario in the simulator.

**How it showed.** One disk of a shard was left, with damage in one block of its heads. The salvage failed, or called the shard `EMPTY`, though every receipt and all contents were intact.

**Cause.** A head that no other store had was never made up, since a session moves its fence and leaves no record.

**Fix.** A new epoch fences every session, so as a last resort a salvage remakes such heads from their records. The fence still matters to the log after the store, so that ends before the first entry which names such an object, and the rest is named as `NOT READ`.
A shard that lives on needs the true fence. So `backup seed` and a replica's repair refuse such a part, and its file has format 3, which earlier releases refuse.

**Test.** `scenario.TestASalvageRemakesAHeadThatNoStoreCanRead` and `scenario.TestRemadeHeadsSeedNoRepair`.

**Cost.** None without damage. With it, the command keeps the shard's heads in memory, and the size of each version's contents. A record or a value that is damaged on the last disk still leaves nothing to salvage, and nothing is deleted.
