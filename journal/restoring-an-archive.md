# Going on from an archive

## One reading

| Option | Why not, or why |
|---|---|
| Unpack the archive into a backup, and restore that | It needs room for another copy and three more readings. A backup's check wants all contents before all records, and an archive has them in turns. |
| Verify, and then read again to write the seeds, as restores did | It doubles the download, and whoever can write the bucket could change a backup between the two. |
| **Write the seeds while verifying,** into a hidden directory, and link them into the nodes' folders | Chosen, for backups too. The old cluster is ended only after that. |

`restore` without `--confirm` also reads everything, since only the shards' values say which root keys are needed. So a recovery reads the archive twice.

`accept-loss` and `backup extract` stream one shard out of the same reading. `backup seed` and `backup combine` refuse an archive: records have no Raft terms, which those two compare.

## What the admin is told

- Deleting the newest segments can't be seen from the archive. So the restore prints the signed time up to which it is whole, and its access stays unproven unless the old anchors vouch for it.
- A backup's manifest is not signed. If a place has any segment, a manifest beside it is ignored, and the plan for a backup says that it is unsigned.
- The token is the archive's time, which moves each second while the real cluster runs. A rehearsal therefore takes any earlier token. A real restore takes only the current one.

## Resume

The command verifies the archive's last headers, and gives the node each log's last entry. The node judges those as it does a client's proof, against the anchors. Nodes' disks that are behind sound anchors are no veto, since the anchors expose them.

The archive had no position in the control group's log, so a rollback that lost only a revocation would have passed. The map's version and the number of the access log could stand in, but a node anchors those a moment after it has shown them to the archiver. A power cut in that moment would give a false veto. So the signed confirmation now records the control group's entry.

## What the closing test found

`ledgerlock-faults run restore-archive` found no lost or changed verdict. It found two faults in the checker:

- It excused "too old" for any ID below a restore's floor, even one whose verdict was archived. A closure that the archive had dropped would have gone unnoticed. It no longer does, and the scenario asks again for every closure, and for every verdict near the end.
- 6 of the 9 runs that ended during a split broke "a shard committed under a generation that it had left". The restored cluster had given a lost child's number to another shard, and the checker compared the indexes of those two logs. The product orders positions by epoch first, and two restores of one backup have always shared numbers. The checker now goes by epoch and number.
