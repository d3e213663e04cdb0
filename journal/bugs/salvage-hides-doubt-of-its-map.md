# A salvage could take an epoch that was given up, and name no gap

Status: fixed

**Found by:** A review of [the fix to a salvage's map](salvage-takes-given-up-epoch.md), and then a scenario in the simulator.

**How it showed.** A shard's loss had been accepted. The only node that knew was off or wiped, and had no replica of the old shard. The salvage saved the old epoch, and named neither that node nor the later map that the anchors knew of.

**Cause.** A salvage named only a shard's silent members, and did not compare the map that it had with the version that a node had anchored.

**Fix.** Without the control group, it names each silent node, and each later version that an anchor holds, as `NOT READ`. It still saves what the disks have: no disk that answers holds the later epoch.

**Test.** `scenario.TestASalvageNamesWhatMayKnowOfALaterEpoch`.

**Cost.** A salvage without the control group has one more line for each silent node and shard.
