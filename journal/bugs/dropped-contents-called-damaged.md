# Contents that a retention dropped can be reported as damaged

Status: open

**Found by:** The simulator, seed 26 of `TestRetentionsChangeInAStorm`.

**How it shows.** With no damage to any disk, an audit failed with "the contents are damaged on every replica", for a version that had been replaced.

**Cause.** A node was restored from a copy that was taken while it ran, and lacked a segment that its store pointed into. Its peers had no such contents either. A contents retention had been in force earlier, and had since been lifted, so the restored replica never dropped its pointer. A trace of the run shows all three replicas sweeping that version at 6.8 s, after the next had replaced it, so nothing was lost. A peer's answer does not tell dropped contents from damaged ones.

**Fix.** None has been tried. A peer could say that it has dropped the contents, and the replica would then drop its pointer.

**Test.** `sim.TestRetentionsChangeInAStorm/seed-26`, which is expected to fail.

Known issue: After a retention has been lengthened, a node that is restored from a copy of a running disk can call replaced contents damaged, though the retention dropped them. Reads through it, audits and `status` then say so. Nothing more is lost. Only contents that had been replaced are affected.
