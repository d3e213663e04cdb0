# The simulated operator waited for a replica that no node knew of

Status: fixed

**Found by:** The simulator, seed 1562.

**How it showed.** A minute after the faults had stopped, the control group and shard 1 still refused service.

**Cause.** Restores had taken the control group's last entry from every disk, so it rightly waited for a good disk. Shard 1's last entry was left only on a new replica,
which was in a map that the restored disks lacked too. The operator counted that replica as within reach, found no excuse for shard 1, and so returned no disk at all.
A regression in the stores was the first guess, and was wrong.

**Fix.** A new replica is not counted as holding a promise while the control group is out and no node of its shard has saved a map that has it. The seed, the limits and the product are unchanged.

**Test.** `sim.TestSeeds`, seed 1562.

**Cost.** None.
