# A path that passes probes and drops parts keeps its client on datagrams

Status: fixed

## Who found it

A review of the client's datagrams.

## How it showed

In the simulator, a path dropped the second datagram of each burst, as a tight policer may. Every commit of 1 KiB then took seconds.

## Cause

A probe is one datagram, so the path counts as working. A call goes over TLS after four lost copies, but the next one starts by datagram again.

## Fix

A probe has as many datagrams as the call that is in doubt, so it fails where that does, and the client falls back within a second.
The probe that proves the path again has as many too, also after a restart. Counting a call that runs out of copies as a miss would not have been enough: that takes 3 s, and a short probe would have proved the path again at once.

A pong still has one datagram. So a read of contents that runs out of copies now sends such reads over TLS for ten minutes.

## Test

`scenario.TestAClientLeavesAPathThatDropsTheSecondPartOfEachCall`. As a known issue it allowed one commit of any length. It now allows that one a second, and the others 150 ms.

## Cost

The probe for a commit of 1 KiB is two datagrams in place of one.
