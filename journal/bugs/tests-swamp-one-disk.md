# The tests of real processes failed at random, since they swamped one disk

Status: fixed

## Who found it

CI, in a different test each time.

## How it showed

Commands timed out, clusters stayed unhealthy for a minute, and nodes took over 20 s to stop. We had blamed processor time, and mended the tests one by one.

A probe then timed a one-byte write and sync on the tests' disk, five times a second. Each row is one run on a busy machine.

| The tests' files | Tests at once in a package | Slowest sync in each 15 s | Failed |
|---|--:|---|---|
| On the disk | 32 | Not measured | 25 in five minutes, when we stopped it |
| On the disk | 32 | 0.7 to 3.4 s, against 0.01 s before the run | 18 in three minutes, when we stopped it |
| In memory | 16 | | None of 4,309 |
| In memory | 32 | | A cluster never became healthy, and we stopped the run. About 90 threads were waiting in the loop device's one queue. |

## Cause

About a hundred clusters of six processes shared a disk with one queue. It then managed 200 flushes a second.

## Fix

CI keeps temporary files on an ext4 in memory, and starts real processes only once the simulated tests and the compilers have left it the cores. It runs half as many at once, and the fault scenarios alone. No fault scenario's limits or load changed.
A process of simulated seeds now has an hour, since its low priority once made it outlast ten minutes on a busy machine.
The scenarios of slow disks still slow their own syncs. The failures also showed [a bug on slow disks](slow-disks-block-revocations.md).

## Test

`.ci/run` itself.

## Cost

CI takes longer, and no longer meets a slow disk by chance.

Under the race detector, at a load average of 300, two tests ran out of time. One was still reverting 40,000 objects, as its output showed. The other had yet to fill its disks. Both now have 15 minutes for that.
A second reader named other places where a command or a certificate had only 1 to 5 s to set a test's scene. None had failed. Twelve now have 6 to 15 s, with the same assertions.
