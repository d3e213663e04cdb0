# An Open is a fact in the shard

## The problem

`reconcile` and `Open` promise that a write which is still running does not commit afterwards. A fence stops requests, but a running `Put` fetches the new fence and makes another.
Release 0.5 stopped that through a random mark in the state directory. A restore can erase the mark, so it also watched the change time of a file, the stamp, and closed running writes whenever that moved without a reason.

The stamp was a guess about file systems, and was wrong in four ways:

| Case | What happened |
|---|---|
| A btrfs snapshot, or a directory that is moved aside and back | The change time came back too, and an old write replaced a newer version. |
| overlayfs | The first write of each boot copied the file up, and was closed. |
| Times in whole seconds | Each `Open` waited 2 s for the next tick. Ten took 19 s. |
| `chmod -R`, `cp -al` | A running write was closed. |

A write with another state directory was never stopped.

## The design

The shard keeps each name's last `Open` of an object, and each state directory's. A write notes the newest fence that it knows when it begins. A request that replaces a later fence names the first, and the shard turns it back if its name or directory has opened the object since.
A request that replaces the fence that its write began with says nothing, since any `Open` has moved that one. So the usual commit has the same bytes, round trips and reads as before.

What remains is a choice, since two histories look alike to everyone. In one, a write begins, and an `Open` is made and erased. In the other, the `Open` is made and erased, and then the write begins. The first must be closed, so the second is too, unless something else tells them apart:

| Writer | What it does about an `Open` that it did not know of |
|---|---|
| The library, if the `Open` is its own directory's | It closes the ID, and stores that `Open`, so this happens once. It passes one that [had provably ended](proof-that-an-open-has-ended.md) before it began. |
| The library, if it is another directory's | It closes the ID only if the shard had answered the write before that `Open`, or if the write's own directory has been replaced meanwhile. A hint may be behind, so it counts only if the same leader then answers from the log. Otherwise it sends the request again, past that `Open`. |
| A rollout | It passes every other directory's, since it commits only on its planned head. At first it did as the library does, and a session that opened meanwhile closed its ID for good. |
| `commit` and `delete` | They ask for the fence before they read their input, in the round trip that fetches the keys. The answer counts only against other directories' `Open`s. |
| The gateway | It answers 503, and the caller's retry on a new connection shows that the write is still wanted. |
| The TypeScript client | It has no `Open`, and counts from its first refusal. |

The marks stay. They stop a write of release 0.5 in the same directory, and any write below feature level 4. There `reconcile` says that a restore of the directory can free a running write.

## Options

| Option | Outcome |
|---|---|
| The last `Open` among the shard's values | Values are written twice, read from the disk, and inherited whole by a split's child. |
| A new kind of row | Every path that copies, checks, remakes or salvages a store would need a case for it, and so would the archive's format. |
| **A row with a fence and no version, under a name that is not UTF-8** | Chosen. It has its object's locator and a record of its own, so those paths carry it as they do an object that was only opened. Three places had to change: listings, pages of records, and the excerpt in which a backup's log is replayed. |
| One last `Open` for all names, in the object's row | An appliance's `reconcile` at boot would close an operator's next write. |
| The shard closes the ID itself | A gateway with a new directory would close writes that are wanted, and 0.5's clients, which name no beginning, would lose writes with an old hint. |
| Every write without a known `Open` is closed | A job with a new directory for each run would never commit again after one `reconcile`. |
| A write is closed for any `Open` of its name that it has not heard of | This was built first. In a recorded round of 62,000 calls, whose writers shared a name and objects, it closed 28 writes that had begun after the `Open` had returned. I had guessed that such writers were rare. |
| Every write asks first | A write that is cut off while it asks passes an erased `Open`, which 0.5 stopped. |
| Only each name's last `Open`, and a directory's identity in its log | This was built second, and [missed `Open`s that 0.5 had not](bugs/lost-directory-hides-open.md). |
| A directory's path as its identity | A job with a new directory at the same path for each run would never commit again. |
| The gateway drops an unsent write whose caller has hung up | It was built, and is not needed, since the gateway passes no unknown `Open`. A half-close looks the same, so 6 of 12 such writes got 503. |
| The gateway goes by the last fence that it has heard of | A read on another connection can bring the new fence while the old write waits in its socket. |

## Cost

An `Open` leaves three records, and each name and each directory that has opened an object takes a row for good, which is about 150 bytes of a replica's memory and counts toward its million cached objects.
The check is two look-ups in that cache. It reads the disk only in a store with more rows than that, and only for a write whose fence another writer has moved.

A library write is closed once after a restore that has erased an `Open`. One that passes another directory's `Open` takes a round trip more.

[One limit](bugs/write-of-another-directory-passes-reconcile.md) remains. A library write with another directory, which the shard has not answered before the `Open`, sends and gets the same messages as one that begins after it, and so commits.

Ten `reconcile`s on a file system with whole seconds now take 0.4 s.
