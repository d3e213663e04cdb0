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

## At full size

These runs are of `3f6e94e6`, on a quiet machine. The 2,000 clients were asked for 20,000 calls a second, and did not reach that.

| seed | verdicts/s | p99 ms | lost | archive whole until | recovery | archive | promises | core-seconds stolen |
|---|---|---|---|---|---|---|---|---|
| 1513 | 18,722 | 105 | 1.218 s, 22,263 verdicts | 1.255 s before | 9.4 s | 628 MB | all kept | 0.64 |
| 23344 | 17,417 | 121 | 0.187 s, 4,055 | 0.239 s | 8.7 s | 569 MB | all kept | 0.46 |
| 27879 | 15,974 | 139 | 0.148 s, 2,238 | 0.180 s | 9.5 s | 653 MB | all kept | 0.53 |

Then, in the same runs: `DURATION=15 LOAD_CPUS=12-23 ARCHIVER_CPUS=24-27 benchmarks/archive.sh bases` (0 wrong, closed, unknown, errors)

| commits/s | p99 ms | max ms | archiver's worst lag | written | its memory |
|---|---|---|---|---|---|
| 20,002 | 15.87 | 43.6 | 1.12 s | 1,566 MB | 177 MB |
| 19,977 | 16.82 | 43.7 | 1.49 s | 1,568 MB | 202 MB |
| 19,966 | 12.97 | 38.8 | 1.18 s | 1,638 MB | 187 MB |
