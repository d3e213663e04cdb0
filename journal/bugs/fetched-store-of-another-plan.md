# A node served the store that it had fetched for another plan

Status: fixed

**Found by:** Independent testing of `restore --fetch`. No release had it.

**How it showed.** The nodes fetched a backup, and one node's `data/` was saved. The restore was then finished from an earlier backup, and that `data/` was put back. The node gave verdicts that the restore had given up, while its peers called them too old to tell. `status` showed no problem. After further commits two shards halted, since their replicas had different chains.

**Cause.** A node compared its stores with its order only at the moment when it took the map. The map is not in `data/`, so it outlasts a disk that goes back. A replica takes any store in its place for a committed prefix of its log, and this one reached beyond the entry at which the new epoch began. The digest in the map covers only the seed.

**Fix.** A store's name begins with `fetched-` until the node takes the map for that very order. No replica and no salvage opens such a store. A node that finds one beside a map deletes it, and copies its peers.

**Test.** `scenario.TestANodeWithItsMapDeletesStoresThatWereFetchedBeforeThat`.

**Cost.** A disk that goes back to before the map loses its stores even if they were the right ones.
