# Seeds that never recovered

**Two of the simulator's seeds failed on progress, and new seeds and a new test found three more such faults. Each was a fault of the product, and no check was changed.**

A fix gives a seed another run, so a seed that passes afterwards shows little. We patched each old commit so that the fix took effect only once the storm was over, and replayed the seed.

## A follower that copied for ever

Seed 73100816 at `5fb7b329`. A node lost 10% of its packets for good, and stalled for about a second at a time. Its leaders remembered 8 entries, or a third of a second. So each stall ended in a copy, and the cluster was never healthy.

We had put that down to the simulator's small sizes, since a real node remembers 390,000 entries. But it divides those evenly among its replicas, so the one busy shard of 256 has 1,500.

| Option | Verdict |
|---|---|
| Always remember what an expected follower lacks | A node's memory would have no bound of its own. The simulator would also make far fewer copies. Not built. |
| Divide the history by each shard's rate | It needs a rate for each shard, and a follower can stall for longer still. Not built. |
| Each time that a leader sends a follower to copy, it may remember four times as much, up to 390,000 entries. Beyond its share, it keeps only what a follower lacks. | Built (`replica/catchup.go`). The seed recovers 8.7 s after the storm, and had not in 30. |

`scenario.TestAFollowerThatKeepsStallingSoonStopsCopying` shows it. A leader forgets the allowance when it restarts.

## Time-outs that never relaxed

Seed 226143 at `1eafe86c`. A node's status did not name a broken link within 10 s. We had guessed that its network had stayed slow. It had not: a trace showed round trips of under 1 ms, while the node's estimate stood at 530.680359 ms for 12 s.

A round trip is the time since a report was sent, less the time for which the peer says that it held that. The node's clock ran slow, so on a quick link every trip came out below zero, which meant "nothing was measured".
The samples of the storm therefore stayed in the window for good, and kept every time-out at eight times its length. In a scripted run, such a node also went on calling itself slow, and sent its clients away.
A real clock runs that slow only while it is being slewed. An ordinary drift of 100 ppm takes 10 µs from a trip.

The same fault kept a preferred leader from getting its group back, in seed 76000118 of that story at `9d26f16b`.

Every echo now counts as at least 1 µs (`health/reports.go`). The seed then passes, and so does `scenario.TestTimeoutsRelaxOnNodesWhoseClocksRunSlow`.

## A fast clock that passed for a slow network

Seed 87000012 of `TestTheStatusNamesASlowLeaderWhichGivesWay` was the only one of 150 to fail any story. It is the same sum the other way: a node's fast clock added about 14 ms to each trip, so it called itself slow for good.

| Option | Verdict |
|---|---|
| Give that story right clocks | That loosens the test. |
| Take the ratio of the clocks since a peer's first report | A first report that came late would make a sound node look slow for many seconds. Not built. |
| Take the ratio between each two reports, and lengthen the hold only by what four in five of them show | Built. It can only shorten a trip, and changes nothing where delays come and go. |

## A rebuild that outlasted the need for it

Seed 88004619 was the only one of 6,000 to fail. A replica found no peer to copy, and began to rebuild its damaged store. Its dials were slow, and it asked its peers one after another for rows that it never got. That took 28 s, though the peers had been serving after 1 s.

Asking all peers at once would still take a dial for each damaged row. So a rebuild now stops asking once a heartbeat shows a new leader, and the replica tries to copy again (`replica/repair_rebuild.go`).
That leader's store may be damaged too, so the next rebuild runs to its end. The seed then recovers 6.4 s after the storm.

## An accept-loss that could not be run again

`sim.TestALossIsAcceptedFromAnArchive` failed in 7 of its first 60 seeds. The command was killed after it had changed the map. The archive's followers went on, with later entries or with the new epoch.
The next run then said that the shard had been replaced "from another backup", and the shard stayed down. Only the right `--up-to` would have helped, and nothing named that.

| Option | Verdict |
|---|---|
| Add `--up-to` to the command that is suggested | It does not help an admin who types only the token, or another admin. |
| Record the segment in the map | That changes a stored format. |
| Look up the entry that the map already records | Built (`archive/rewind.go`). Within a base, a part is assembled up to its cut and no further, so every state with that cut gives the same rows. |

The old epoch's base must still be in the archive, which it is for as long as `--keep` says.
Two later failures were the test's own: it held the loss to the time of the archive's newest state, and not of the one that was used.

## Overload in the random simulator

The scenarios' poller that makes a real event loop fall behind is now a fault (`machine/crowded_poller.go`). Runs of 250 seeds or more fail unless a gate closed, a client was called back, and a write ended at a gate.
At first none did. No simulated call had ever had a deadline, since each ended by being cancelled, so nodes had never been told a caller's patience. Two callers in three now have deadlines.

## A seed whose faults took both copies

Of 10,000 seeds at `d9198625`, 342294898 failed: one version's contents were damaged on every replica. One node was down for the whole storm, and the other two had parts of their disks put back 0.3 s apart.
We took that for the simulator's own fault. It was the product's: [a replica had rejoined without contents that a restore had taken](bugs/older-logs-lose-contents.md).
