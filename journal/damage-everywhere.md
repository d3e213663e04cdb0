# Damage on every replica

## The problem

One version rotted on each of three nodes, a different one on each, in the newest segment that its store pointed into. After a restart none of 50 objects could be read,
though each version had two good copies. A start read that segment through, and took one bad checksum for a damaged store. All three stores went aside, and none could be a source.

The checks missed it because they were built to. The simulator and the fault runs damaged one node only, and the scenario for the scrub picked older segments.

Looking for the same fault elsewhere gave four more ways in which a little damage cost a whole shard:

- Replay stopped at a segment's first bad batch. With one on each node, even in entries long since checkpointed, every replica was behind its promise.
- A missing segment, or a missing table, kept a store from opening.
- A transfer stopped at contents that no source had, so one lost version kept every empty replica out.
- A retention's sweep that met damaged contents put the store aside.

## Contents

| Option | Outcome |
|---|---|
| Put a store that failed the check back if no peer can help | It never opened, so there was nothing to go back to |
| **Open it, and mend what the check finds** | Chosen. The check stays, for copies of a running directory, and feeds the list that the scrub uses. |

The price: a replica may now join while it lacks some contents. Verdicts never depend on contents, and a read of those fails until a peer supplies them.

Contents that nobody can read get a **placeholder**, with their size and checksum. We first meant to send a pointer into no segment. A row of contents with a leading zero byte is
simpler: retention, import, splits and the order of a backup need not know of it. Only an asker that says so is sent one, since the first release would take it for contents.
A repair asks only after a round in which no source could go further.

## Logs

| Option | Outcome |
|---|---|
| Replay past a bad batch, and join what follows | Unsafe: the lost batch may have replaced earlier entries |
| Fetch the missing batch from a peer | Batches differ from node to node |
| **Put the promised log together from all entries that any disk has left** | Chosen |

The splice starts at the promised entry and steps back, so it never has to choose between forks. It needs to know each entry's predecessor. An unbroken run says so,
and so does an equal term. Replay itself is unchanged, and the fragments are used only by a replica that is stale anyway.

We had judged that damage on both sides of a change of term was too rare to matter. The simulator's new fault found it in 2 of 300 seeds, about 45 of which had that fault:
one node was behind, one had lost the last entry of a term, and one the first of the next. So a batch that starts a term now repeats the promise before it,
in a kind of record that the first release already reads.

To find the next batch after a bad one, we first trusted its length if that led to an intact batch. A test flipped one bit of a length, and two good batches were skipped.
Every block is now tried. That searches bytes that a client chose, but a checksum covers the batch's place: the node's incarnation, the segment and the offset, none of which a client is told.

## Tables

We tried opening a store without Pebble's check for missing tables, as a last resort. That is dangerous: a manifest that is cut short also names missing tables, and a writable open
deletes the newer ones. So such a store is only ever opened for reading, and a peer copies it from where it lies aside.
With only a manifest's first record, a reader sees rows of no one time. That shows in the sequence number, and is refused.

## A failed read

A scrub took any error for damage in Pebble, and went on with the next kind of row. One "too many open files" hid all damaged contents for an hour, and a failed mend dropped its chunk from the list.
Now only damage moves the scrub on, an I/O error counts as damage only if it repeats in the same place, and other errors are logged. No test had injected an error into a read.
The new ones fail each read of a scrub in turn.

## What is left

A shard still refuses if an entry that is in no store is damaged in every log that had it, or if all stores are damaged in the same records. Heads have since become [a cache of the records](heads-from-records.md).

## A large damaged block is slow to fail

After a wrong checksum, Pebble 2.1.7 looks for a flipped bit: it sums the block again for each bit of its first 40 KiB, and has no option to skip that.
With contents of 1 MB inside a store, one such read had not failed after 23 s on a busy machine. Meanwhile that version can't be read, and the store can't be closed.
With such damage on all three replicas, the shard was out of service for over 15 s, and a salvage then had every version.
