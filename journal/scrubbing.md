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
