# The loss of a split's child can't be accepted while the map calls it unborn

Status: open

**Found by:** independent testing of accepted losses beside splits. The second release has it too.

**How it showed.** The control group lost its majority during a split, and the child took its range and committed. The child's nodes were then restored from copies. `accept-loss` refused the child as still being split, and the parent because it served.

**Cause.** Only the child's own leader ends a split, and it will never have one.

**Attempt.** A trial build let the confirmed command end the split itself, once the parent serves and a replica of the child has promised an entry. It worked in its one run.
It is not in yet: the end of a split lets the parent drop the child's rows, which may be newer than the backup, and nothing has shown that they are kept.

**Test.** `scenario.TestTheLossOfAChildThatTheMapCallsUnbornCanBeAccepted`

Known issue: If a new shard loses a commit before the control group has recorded the end of its split, `accept-loss` refuses both it and its serving parent, and backups and other splits wait. Take a salvage, stop a majority of the parent's nodes, and accept the parent's loss, which gives up what the new shard had committed.
