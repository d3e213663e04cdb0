# A node with a very small disk now and then failed to return after a retention

Status: fixed

## Who found it

The README's test command, on two cores of a busy machine.

## How it showed

A node with 48 MiB missed 160 commits of 1 MiB, and a retention then dropped them. In one run it passed `status --strict`, filled up again, and wrote nothing more. With a second node killed, its shard had no leader for 90 s.
In 64 repeats, it once had not freed half its disk after 90 s, and once had not caught up. The scene of [a history retention](history-retention-never-frees-full-node.md) also left one of three nodes full, in one run of two. No answer was wrong.

## Cause

There were three. We ran the scene five at a time on busy cores, paused a node at random in three runs of four, and kept the files and goroutines of each node that stayed out. That was 4 of 78.

**In three, the log and a checkpoint each waited for the other's space.** An entry takes space twice: in the log, and in the checkpoint that lets go of its segment.
The follower and the checkpoint each judged by the last measurement of the disk, and neither counted the other. In one run a checkpoint of 17 MiB began with 28 MiB free, and the follower went on taking entries.
With no byte left, both waited. A sweep takes turns with checkpoints, so none could begin. The replica did decide to give up its store, but it waits for its writes before it leaves its group.

**In one, the space of swept contents never came back.** The sweep's tables were there, beside all the old ones, and nothing was running. A compaction that finds no room is put off, and the store then forgot that one was due.
Pebble compacts by itself only as rows are written, and a full node writes none. We infer that a snapshot was open, perhaps that of `weighStore`, and made the compaction as large as all that had been dropped.

**With those two mended, 1 run of 45 still stayed out.** A full follower follows a leader that needs it if the committed entries that it lacks fit. Entries that were not committed yet were never weighed.
Each time the other follower fell silent, the full one took the commit that was under way, until no byte was left.

## Fix

A follower counts what its entries are still owed: twice their size while they wait for the log, and once until a store has them (`anchoredlog/space.go`). It stops at half of the reserve by that count, so their checkpoint fits.
Beyond that it takes no message whose entries need over a third of what is left (`replica/shortage.go`).
A reclaim that is put off is tried again at the next step, and a process that finds its disk nearly full makes one, in case the last process left one due (`store/collect.go`).
A full replica that weighs its store against its peers' now counts its unstored entries too, since those go with it.

We first meant to let a replica abort its waiting writes, and give up its store. But Pebble ends the process if a write of its manifest fails, and a store may go only while most of its group is whole, so that would not have helped with a second node down.

## Test

`scenario.TestAFollowerLeavesRoomToStoreEveryEntryThatItTakes`, `scenario.TestAFollowerThatIsNeededAgainAndAgainNeverFillsItsDisk` and `store.TestAReclaimThatFoundNoRoomIsRepeated` failed before the fix. `e2e.TestOneNodeWithASmallDiskHoldsNobodyUpAndReturns` requires the return again.
With all three fixes, and pauses in every run, the node returned in 122 runs of 122, which were four at a time on two cores.

## Cost

A follower near half of its reserve stops a little sooner. If it is needed for a commit that it has no room for, its shard waits for another follower or for room. A reclaim that never fits is tried about every two seconds.
If another program takes the last of the disk in the middle of a checkpoint, the node still waits until that program's files make room.
