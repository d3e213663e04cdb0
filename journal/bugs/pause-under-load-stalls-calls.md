# A node's fault under heavy load stalls calls for many seconds

Status: open

Known issue: Under heavy load, a node that is paused or cut off for a few seconds has much to catch up, and may have to copy a store. If another node fails before it has, calls wait until then, which took up to 15 s at 60,000 commits a second. Wait until `ledgerlock status` exits 0 before you stop another node.

## Who found it

The project's own runs on [separate machines](../separate-machines.md).

## How it showed

At 60,000 commits a second, faults of 3 s in a row made calls wait up to 14.6 s. At 20,000 they waited under a second.

## Cause

A leader does not wait for a silent follower, which soon lacks more than the log in memory. Until it has copied the rest, the shard has no replica to spare.
The simulator shows such a stall, of about 10 s on links of 4 MiB/s. We did not trace the real runs, so they may have other causes too.

## Fix

None was tried. The follower needs the missing bytes before it can count, so the leader would have to slow down during every fault.

## Test

`scenario.TestSecondFaultSoonAfterAPauseUnderLoadStallsNoCall` is expected to fail.

## Cost

None.
