# Reclaiming space never ended once a compaction had met a damaged table

Status: fixed

**Found by:** Independent testing of the storage, in 2 of 15 runs on real processes.

**How it showed.** A store with a damaged table asked Pebble for a compaction, to give back the space of dropped rows. The call never returned, and the replica stalled.

**Cause.** Pebble picks a compaction that is due ahead of one that is asked for. The one that was due failed on the damage and was picked again, so the other never began, and got no error.

**Fix.** The first failure of a flush or a compaction cancels the wait, which returns that failure (`store/compaction.go`). The replica then deals with it as it does when a checkpoint meets it.

**Test.** `store.TestReclaimingSpaceEndsWhenACompactionMeetsDamage` hangs without the fix.

**Cost.** None.
