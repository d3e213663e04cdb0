# A process that shares the state directory can erase the proof of an unnoticed rollback

Status: open

**Found by:** A review of the [fix for accepted losses](shared-state-hides-loss.md), and then a unit test.

**How it shows.** A command gets a receipt beside an idle gateway. The nodes and too many anchors are [put back from snapshots](block-snapshots-of-every-anchor.md), and others commit past the lost version.
The gateway reads the object. Its higher head replaces the command's proof, which was never shown to the shard, so nothing halts.

**Cause.** The directory keeps one proof for each object, and within an epoch the higher wins. The gateway had not read the other, so its request did not name it.

**What was tried.** We let the lower head stay unless it had been named, as between epochs. That drops the newest proof in everyday sharing, so an accepted loss of that version goes unreported, which is the commoner fault.
A fix has to keep both proofs until the shard has judged the lower. That takes a new kind of record, and a second request whenever two processes' heads meet. It has not been built.

**Test.** `intent.TestAHigherHeadReplacesNoProofThatItsProcessHadNotRead`, which is expected to fail.

Known issue: If the nodes and too many anchors were put back from block snapshots, and others have committed past a lost version, a running process can replace another's proof of that version in a state directory that they share. That proof then exposes nothing. Give each long-running program a state directory of its own.
