# A repair deleted the log that had the last copy of some contents

Status: fixed

**Found by:** independent testing of the core, with a random matrix of damage.

**How it showed.** One store had taken a commit in a checkpoint, and a bit flipped in its contents there. The other two nodes had it intact in their logs, and each had a flipped bit in another entry. After their repair the contents were damaged on every replica, and the segments were gone.

**Cause.** For contents in a damaged block of a table, the source sends a placeholder without a size or a checksum. The replica found the request in its own log, but could match such a request only by its checksum.

**Fix.** That placeholder now carries the receipt's binding, which names the request. Earlier releases pass over those bytes. A source of an earlier release sends no binding, so the loss can still happen while it runs.

**Test.** `scenario.TestContentsThatAreDamagedInATableAreRecoveredFromTheLog`. A first version stopped checkpoints with write errors, and passed without the fix: the failing replicas had written their entries again, and the flipped bits hit the old copies.

**Cost.** 28 more bytes in such a placeholder.
