# After going back on a full disk, the agent kept the rejected directory for good

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** A fix of 6 bytes had no room, while the rejected tree took 900 kB.

**Cause.** The rejected tree became a spare copy, which was removed only after a save, and the save had no room.

**Fix.** Going back removes it at once.

**Test.** `agent.TestADisplacedVersionThatHasChangedIsNotBroughtBack`.

**Cost.** None.
