# The plan for a lost child hid commits that its replicas still had

Status: fixed

**Found by:** Independent testing of the fix for [a child whose split has not ended](lost-split-child-cannot-be-accepted.md), which brought it.

**How it showed.** With a salvage of the parent, the plan ended at entry 43, against 22 for the child's own. It left out `STILL HAS`, and advised the higher number, which gives up a confirmed version.

**Cause.** The plan compared an index of the parent's log, which goes on after the split, with the child's.

**Fix.** For a part of the parent, the plan names any replica of the child that has committed entries. Its advice compares only entries of one shard.

**Test.** `ledgerlock.TestThePlanForAnUnbornChildNamesWhatItsReplicasStillHave`, in `cmd/ledgerlock`.

**Cost.** None.
