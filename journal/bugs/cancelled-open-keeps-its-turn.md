# A cancelled Open holds its object for a turn

Status: fixed

**Found by:** Independent testing of the fixes to turns, as a suspicion, and then a scenario.

**How it showed.** An `Open` lost a race and was cancelled. The next writer waited for the whole turn.

**Cause.** Only writes told the leader that they were cancelled. A `Commit` named its own ID, though it stands in line under the zero ID, like an `Open`.

**Fix.** A cancelled `Open`, or `Commit` that has asked for a turn, names the zero ID.

**Test.** `scenario.TestCancelledOpenGivesUpItsTurn`.

**Cost.** That ID is shared by all `Open`s and `Commit`s of one name on the object, so another of them may lose its turn once.
