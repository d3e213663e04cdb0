# A shorter logged commit

## The problem

Over a few connections, runs of 5 s hold 250,000 commits a second, and runs of 15 s fall behind near 200,000. The disk takes new blocks quickly for the first 12 to 20 GB, and then at about 470 MB/s.
It is new blocks that count: three writers that overwrote the same 3 GB ran at 2 GB/s for 44 GB. A ledger keeps what it writes, so all of its blocks are new.

## The floor

A commit of 1 KiB put about 1,590 bytes on each of three replicas:

| Part | Bytes | Can it go? |
|---|--:|---|
| The contents and their tag | 1,043 | No |
| The wrap, and the hash of the dropped one | 94 | No. A reader needs both to check the binding. |
| The ID, digest, binding, writer and name | 128 | Only the binding, if each follower hashed the contents again |
| The expected head | 39 | Its hash, if the leader knows that it is in the chain |
| The seen head | 39 | Usually, since it is the expected one |
| Framing | 11 | |
| The record, its indexes and the heads, in Pebble | 240 | Not while a receipt must outlive its contents |

So no encoding saves more than about 7%. The best peer holds 180,000/s, and 2.5 times that is 450,000. Three copies of the contents alone would then be 22 GB in a run, which is past the burst.
**On such a disk the goal is out of reach for anything that keeps three whole copies.** Erasure coding over three nodes would write half as much, but survives the loss of one disk where we survive two.

## Both options, built

| | Bytes saved | CPU a commit | Needs |
|---|--:|--:|---|
| The leader looks up the head, and leaves out the seen head and the expected hash if they are its own (`515f0bd`) | 71, or 4.5% | 1.3 µs more, by `perf` at 60,000/s | Readers and `backup verify` put the hash back. It rests on the chain only growing. |
| **A flag says that the seen head is the expected one** | 36, or 2.3% | No look-up | The decoder puts it back |

The bytes are computed from the encodings. Both need feature level 1.

We guessed that the look-up would cost 0.15 µs. It is three cache misses in a row, for the slot, the object and its name. Applying hides those by reading ahead for a whole entry,
but admission takes one request at a time. So the first option traded 3% of the processor for 2% of the disk. A fleet is short of processor time, and is the load that matters most, so we kept the flag.
