# An interrupted `shard split 2`, repeated, split twice

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** Three shards became five.

**Cause.** The command looked at the shard's range only once no split was under way, and kept no record of having begun.

**Fix.** It takes the range from the first map, and keeps it in a file in the state directory until the result is printed. So a repeat also splits no further if the cluster has finished meanwhile.

**Test.** `e2e.TestASplitThatIsRepeatedSplitsOnce`

**Cost.** `shard split SHARD` needs a state directory that it can write.
