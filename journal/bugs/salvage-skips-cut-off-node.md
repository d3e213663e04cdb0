# A salvage did not ask a node that only its peers could not reach

Status: fixed

**Found by:** Independent testing of the fixes to salvages, as a suspicion, and then a scenario.

**How it showed.** A node had kept the last intact copy of some contents in the store of a former replica. It was cut off from the other nodes, but not from the admin. The salvage called those contents damaged.

**Cause.** Beyond a shard's members, a salvage asked only the nodes that had answered the one which reported on the cluster.

**Fix.** It dials each of the others itself, once.

**Test.** `scenario.TestASalvageReadsAKeptStoreOnANodeThatIsCutOffFromItsPeers`

**Cost.** A salvage that compares copies waits for up to four election time-outs for each node that is down.
