# Five suspected faults in storage, and which were real

Each was noticed while reading the code. We decided from the code, or with a test, whether it could lose something or stop service.

## Fixed

**A large rotten value took 17 s to report.** When a block fails its checksum, Pebble flips each bit of its first 40 KiB and computes the checksum again, only to word its error.
Meanwhile the reader holds the store's lock, so a sweep that waits for that lock holds up every other read. Earlier tests damaged only small values.

| Option | |
|---|---|
| Turn the search off | There is no option, and no later release. |
| Store large contents in pieces | It changes the format, and helps no store that exists. |
| Give the read a time-out | It would go on, and still hold the lock. |
| **Check blocks of 32 KiB and more in the file layer** | Chosen. The same test now takes 0.05 s. It costs a second CRC of each large block that is read from the disk. |

That relies on Pebble reading a local table one whole block at a time. If a later release did not, every test that stores a large value would fail.

**A split's parent kept its child's heads under a retention.** Nothing in the parent ever replaces them, so they stayed for good, also after the child had replaced or deleted the object.
We had thought that every replica must drop them alike. No verdict depends on contents, and a parent already leaves them out of what it sends, so each replica can act alone.
Once its sweep has passed the entry that ended the split, it goes through its objects and deletes those contents. By then they are single rows, and no segment holds them.
Without a retention they stay, as all contents do. Most then share segments with the parent's own, and freeing those would mean writing the parent's half again.

## Left

**A store's write that finds no space ends the node.** It takes another program that uses up the reserve during a checkpoint, and it loses nothing.
Pebble can't survive that in its manifest, so some exits would remain. For the others we weighed failing only the replica. It would rejoin by writing its unstored entries to the log again, up to 192 MiB,
which on that disk stalls the log of every replica. A start writes next to nothing, and gets the ballast. So the exit is the better recovery, and the service unit starts the node again.

**An unmounted `data/` looks like a wiped one.** The machine writes nowhere else, so nothing can tell them apart, and emptying `data/` is the documented repair.
A node repairs itself onto the wrong disk, and the mount that comes later is a rollback like any other. An anchor counts against the budget. No answer is wrong.

**A replica that was removed while it was out of reach deletes its store when it hears of that.** The map drops a member only after the group has committed its removal, which takes a successor that has caught up,
and a majority of the other voters in step. So the deleted store is an old prefix of what a majority holds. It is the last copy of something only if all current replicas have lost that too,
and then only if the old node is started while the control group serves. No command reads from a former member, so keeping the store would help nobody.

The witness's gap of one second is also left. See [anchor-witness.md](anchor-witness.md).
