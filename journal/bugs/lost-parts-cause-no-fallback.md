# A path that passes probes and drops parts keeps its client on datagrams

Status: open

## Who found it

A review of the client's datagrams.

## How it showed

In the simulator, a path dropped the second datagram of each burst, as a tight policer may. Every commit of 1 KiB then took seconds.

## Cause

A probe is one datagram, so the path counts as working. A call goes over TLS after four lost copies, but the next one starts by datagram again.

## Fix

None has been built. A call that runs out of copies could count as a miss of the path, and the probe that proves the path again could have two parts.

## Test

`scenario.TestAClientLeavesAPathThatDropsTheSecondPartOfEachCall` is expected to fail.

## Cost

None.
