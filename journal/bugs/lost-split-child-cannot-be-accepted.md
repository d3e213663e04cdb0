# The loss of a split's child could not be accepted while the map called it unborn

Status: fixed

**Found by:** independent testing of accepted losses beside splits. The second release has it too.

**How it showed.** The control group lost its majority during a split, and the child took its range and committed. The child's nodes were then restored from copies. `accept-loss` refused the child as still being split, and the parent because it served.

**Cause.** Only the child's own leader ended a split, and it would never have one.

**Fix.** The confirmed command ends the split itself, once a replica of the serving parent says that it has given the range up (`internal/operator/rescue/unborn.go`).
A first trial did only that, and was held back: the end of a split lets the parent drop the child's rows, which may be the last copy.
So the command now refuses a backup that lacks any head, record or contents that the parent has of that range. A salvage of the child or of the parent has them all.
A salvage of an unborn child also takes damaged contents from its parent, which it had passed over.

**Tests.** `scenario.TestTheLossOfAChildThatTheMapCallsUnbornCanBeAccepted`, and the other three in its file.

**Cost.** If the backup is from before the split, the plan reads the heads of one of the parent's stores.
