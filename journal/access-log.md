# The access log: a million names, and a restore that knows what it lacks

## The problem

The register and the revocations were values of the map, which every node gets whole after each change, and which holds 4 MiB.

- The register filled at 122,000 random serial numbers, and the revocations at 85,561 beside it. `revoke` then [failed, and left the appliance in](bugs/revocations-run-out-of-room.md). A full map also [stranded `accept-loss`](bugs/full-revocations-strand-accept-loss.md).
- Each command read the admin's whole copy. With 600,000 names one `enroll` took 12 to 15 s, and `clients` listed 60,000.
- A restore merged that copy by another rule for each setting, and [could not know what it lacked](bugs/restore-lacks-unseen-changes.md).
- Nothing recorded who had made a change.

## The design

One chain of numbered changes. Each has its time, its author and the hash of the one before, and is a row of the control group. The map has only the last number and hash.
Nodes, backups and `ca.register/` keep the same changes in the same file format, and fold them into a table when they need one.

| Question | Option | Outcome |
|---|---|---|
| What is a row? | A name | A node that was down would need a scan to learn what has changed, and so would the admin's copy. Nothing would keep the authors. |
| | **A change** | Chosen. "What I lack" is one number, and applying a change reads no row. |
| Where does a node look a name up? | In the control group, at each new connection | A fleet's return would wait for one group, and none could connect while that is down. |
| | In a Pebble store of its own | An event loop must not read the disk, and that store would need its own repair. |
| | **In a B-tree in memory, which is copied on write** | Chosen. It gives `clients` its order, and event loops read a snapshot with no lock. |
| How do changes reach a node? | A new stream from the control group | It would need the gossip's fallback again, for when that group is down. |
| | **In the frames that carry the map** | Chosen. A change arrives with its map, so no client is turned back in between. |
| What fences an old node? | The access number, in each shard's log | Shards of two releases would have compared two kinds of number during an upgrade. |
| | **The map's version, as before** | Chosen. A node marks a request with the newest map whose revocations it has all of, which may be an older one than it knows. The shards did not change. |
| What stops a late copy of a request? | Naming the number that it follows | Every enrolment and every name that connects would have made a revocation try again. |
| | **Nothing needs to** | Chosen. The admin gives a revocation its number, and entries only grow. A repeat adds a row and changes nothing. |
| What do anchors keep? | The whole state, in a file | It grows to tens of MB, and needs a second protocol to fill a new anchor. |
| | **The number and 8 bytes of the hash, in each node's record** | Chosen. They can then prove a copy current, and can't supply one. The hash tells two restores of one backup apart. |
| Whose anchors? | One named set | It would have to outlive its nodes. |
| | A majority of the control group's members | The answering node would have had to poll them. |
| | **Those of the node that answers the admin** | Chosen. A restore then asks the anchors of every node. Adding a node is a change too, and a node gets its folder only after that is answered, so the log names every node that can have answered. |
| Where do quotas and retentions live? | Only in the log | Shards read them from the map, in both releases. |
| | **In the map, and the control group logs each change by itself** | Chosen. No caller can forget to. |

A restored control group has no rows at first. Its nodes get the log as a file, and its leader proposes that in pieces, so the rows again outlive every node's copy.

The copy in `ca.register/` is brought up to date by reading its last frame, and appending. If the cluster's log does not continue it, as after a restore from an older directory, the command first gives the cluster the entries that it lacks.
Entries from an offline `enroll` wait in the previous release's file, which is also the whole copy until an upgrade is finished. So a machine and the command can both go back until then.

## Figures

`benchmarks/names.sh`, with 1,000,000 random serial numbers and 200,000 revocations, on three nodes. All processes shared four cores of a busy machine. [A later run](#a-million-names) follows.

| | Before, at 600,000 | First run, load over 100 | Second run, load about 80 |
|---|--:|--:|--:|
| `enroll` of one, 9 runs | 12 to 15 s | 0.05 to 0.08 s | 0.05 to 0.06 s |
| The same, with a prefix that ends in a word, 3 runs | | 0.66 to 0.77 s | 0.19 to 0.21 s |
| The same, offline, 3 runs | | 0.55 to 0.69 s | 0.23 to 0.24 s |
| `revoke` of one, 9 runs | 8 s or more | 0.07 to 0.14 s | 0.07 to 0.11 s |
| `revoke` of 200,000 | Full at 85,561 | 8.8 s | 9.0 s |
| `clients`, 3 runs | 60,000 names | All, in 9.5 to 11.6 s | All, in 9.8 to 10.3 s |
| A node rejoins | | 7.1 s | 2.8 s |
| A node fetches the whole log of 22 MB | | 5.9 s | 4.1 s |
| A node's memory | | 362 MB | 354 MB |

The target is 0.5 s for one name. Only the prefix's check changed between the runs, so the other gains are the machine's.
A node's start is mostly the B-tree: 2.4 µs for each random name, in `BenchmarkAMillionNames`. We did not try loading it in sorted order, or in the background.

## A million names

`benchmarks/names.sh` enrolls 1,000,000 random serial numbers on three nodes, and revokes 200,000. All processes shared three cores of a very busy machine. Each time is that of a whole command. This run is of an early build of 0.6, and was not repeated on the release.

| Command | Time |
|---|--:|
| `enroll` or `revoke` of one name | 0.06 to 0.11 s |
| `enroll` of one name whose prefix ends in a word, which is checked against all others | 0.3 to 0.4 s |
| `record check`, with the record in a directory | 0.4 s |
| `enroll --list` of 100,000, with their profiles | 34 to 39 s |
| `revoke --list` of 200,000 | 14 s |
| `clients`, in 77 MB of memory | 13 s |

The access log takes 22 MB on each node and in each backup. A node took 350 MB of memory in all, 2.8 s to rejoin after a restart, and 4 s to fetch the whole log.

## What went wrong

- The salvage first fetched the log before it copied the shards. A node that only offers its disk opens the control group's rows when it is first asked for a copy, so with every node's own file lost the salvage got 0 of 10 changes. It now asks last.
- The check that a prefix does not end inside another client's word filled in every name's pattern, and took 0.7 s on a million names. It now rules most out by comparing the name with the prefix.
- Recording names as they connect moved the map in every scripted test, and seven of them count on its version or on the log's files. Those tests now run without it, and the simulator runs with it.
- Answering a change only once it is anchored let a move finish before one simulated test had paused its new node. That test now pauses the node as soon as it has the replica, and still catches its broken rule.
- The previous release's `restore` keeps a map's level and drops the field that names the log, which would have let every revoked client in. A manifest with a log now has a format which that release refuses. Its own backups of an upgraded cluster have no log, so a node refuses a folder that was made from one.
- Three broken rules were no longer caught. One test asked a restored cluster for a shard that it did not have, one never let the revocation arrive while the admin's call waited, and one named a keyring's revision that level 2 had already passed.

## What it costs

Each node holds every name in memory, and reads its whole copy before it starts. The log is never compacted: a renewal of the whole fleet adds as much as its enrolment did.
An offline `enroll` and `renew` read the admin's whole file, though they keep only the names that they are about.
A name that connects for the first time after the last backup makes a restore ask for a confirmation, unless `ca.register/` has seen that change.

## Five years of renewals

A renewal of a million names adds 18 MB. After 20, one each quarter, the log has 378 MB, and `BenchmarkAMillionNames` took 56 s to load it, against 2.2 s without them. A node does that before it serves.
Each renewed name cost two searches of the B-tree. A node and the admin's copy now fold the log into a hash map, and sort once: 13 s, and 2.8 s without renewals. Each figure is one run on a busy machine.

The time still grows with the log, by 0.5 s for each renewal. A node that has lost its copy, and a restore, still fold it the slow way.
The remedy would be a saved table beside the log, with the number and hash that it stands for. We did not build it. Certificates last ten years by default, and clients that [renew by themselves](joining.md) add nothing after their first renewal.

## A damaged heading

The file's first line had no checksum at first. In 3 of 2,500 new seeds a flipped bit turned its format into 3 or 9, and the node refused to start on a file from "a later release". The line now has its own CRC, as a data directory's marker does.
