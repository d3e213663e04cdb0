# Scrubbing: merge what each replica has left

## The problem

Nothing read old contents, and a repair took one wholly intact peer. So damage could gather unseen, and one bad bit on each of three replicas, in different places, could not be mended.

## Options

| For damage in | Option | Outcome |
|---|---|---|
| The log's segments | Copy a whole new store, as before | All of a shard for one bit |
| | **Fetch those contents from any peer** | Chosen. The store's pointer has their checksum, so a peer need not be trusted. They go into Pebble, and the segment is never written. |
| Pebble | Excise the bad file, and fetch its range | Each kind of row needs its own way back, and heads have none. Not built. |
| | **Let a transfer go on from another peer** | Chosen. Rows with a position are the same everywhere, so progress is two numbers. It also saves the work of a transfer whose source dies. |

Collection made the second less obvious than it looks. A peer that is further ahead may have dropped a refusal that an earlier store still decides by.
So rows may come from anyone, but the copy must end at a store that is at least as new as all of them.

## What failed

The first test, with different damage on each replica, never converged. All three scrubs found theirs in the same instant, all three put their stores aside, found nothing to copy,
and put them back, once a minute. A replica now waits a random time before it gives up its store, and longer while a peer is copying it.

## What each kind of damage leads to

If a read fails for another reason than damage, such as a lack of file descriptors, it logs that and tries the same place again.

| What is damaged | What the replica does |
|---|---|
| Contents in the log, or a whole segment of them | It fetches them from any peer that has them, and checks them. If none has, it asks the shards that it was split from, and the stores that any node has [kept](../docs/internals/storage.md#what-a-node-keeps). After a start or a copy it searches its node's log too. Contents that a retention has dropped from a peer count as dropped. A read that meets the damage starts this too. |
| Log entries that are in no store yet | It copies a peer's log, or puts its own together from the entries that any peer has left. It also reads again any segment that a start could not read. One that was missing counts from the next start. |
| Its store | It sets the store aside as `data/store/shard-N.damaged`, and copies a peer's. If that is damaged too, it goes on from the next peer. If none can be copied, it rebuilds its own, and takes only the rows that it can't read from its peers. It remakes its heads from its [records](../docs/internals/storage.md#records). Each of its keys and its state is stored twice, in different files. If its list of tables is damaged, cut short or gone, it reads a second copy of that list. |

A bad sector counts as damage. For damage that no caller or compaction has met, a replica keeps its store for up to an hour while the quorum needs it, and for as long as a [copy would not fit](../docs/storage.md#disk-space).
If a compaction meets damage while the quorum needs the store, the replica goes on without compactions, for about 128 checkpoints.
A store that was set aside is deleted once another has replaced it, and any contents that only it had have been taken from it. If contents are missing and it can't be searched for them, [it stays](../docs/internals/storage.md#what-a-node-keeps).
