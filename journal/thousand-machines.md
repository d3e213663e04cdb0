# The brief on 1,000 machines

## The question

Do the brief's promises hold with 60,000 appliances and 20,000 commits/s on 1,000 separate kernels, disks and clocks?

One machine can't answer that. There, all processes share a clock, a page cache and a loopback that loses nothing, so a partition is a proxy's pause, and a power cut keeps what was never synced.
The only [earlier run of this size](first-release-at-scale.md#1000-machines) was of a build from before the first release, and failed a condition. The anchors have been redesigned since.

The order is: the drill on one machine, then a rehearsal, and then the 1,000.
The rehearsal has the seven nodes that the timetable needs, each with the load that it will have later. It shows whether the scripts make each fault, and whether a node's disk is large enough.
