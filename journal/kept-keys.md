# Five years of keys: keep those that were used, in pages

## The problem

Every shard kept every generation, in three values. Five years are 263,000 rotations, which left 789,000 values and 58 MB on each replica of each shard, busy or idle. A split copied them all.
A [change of the root key](root-key.md) rewrote each key, 256 to an entry, with 50 ms between entries, and then waited up to 20 s for a checkpoint. `keys root use`, the command for a leak, timed out after 120 s.

## Which generations a shard keeps

| Option | Outcome |
|---|---|
| Only the control group keeps them, and shards fetch one when a read needs it | Reading history would need that group, and losing it would lose all contents. A backup has no copy of it. |
| Search the receipts for the generations that none names | It infers, and a salvage's holes would hide receipts whose contents are intact. |
| Write the key at the first receipt under it | Exact, but a value would then depend on the heads, which a salvage may have to remake. |
| **The first commit request in the log marks the active generation, whatever its verdict** | Chosen. The mark is in the shard's state, so a child and a loss's successor inherit it. A generation whose requests were all closed costs 100 bytes. |

The generation before the active one stays for one more rotation, used or not, since a [provisional request](provisional-wraps.md) needs its key.
Generations from before feature level 2 all stay where they are. Nothing recorded which were used.

## How they are stored

At 2,000 commits a second, each of 256 shards commits in every generation. That is 200 million stored keys on three replicas, so dropping unused ones does nothing for a real fleet's change of root key.

| Option | Outcome |
|---|---|
| Rewrap them all, in larger steps | Built for the keys from before level 2: 15 to 16 s for five years on one shard. It does not scale to 256. |
| One key for each shard, between the root key and the generations | One value to rewrap. But the old root key and an old disk would give that key, and so every later generation. |
| Wrap each generation under the next | A read would walk the chain, and one leaked generation would give all before it. |
| **Pages of 128 numbers, each sealed once under a key of its own** | Chosen. A page never grows, so a page key from an old disk opens only what that disk held. |

Replicas must get the same bytes, so a page's key is derived, with HKDF, from the root key and all the keys in the page. Whoever can derive it has all that it protects.
Deriving it from the next generation's key would have let the control group's disk open a shard's page.

The open page is in the shard's state, at up to 14 kB. As a value of its own it would be overwritten while a child still needs it.
A parent closes no page until its child is born: a page from the very entry of the split would be copied to a child, which would later overwrite it.
A page ends with its SHA-256, by which a salvage confirms a flipped bit without the page's key.

A replica now starts a checkpoint as soon as it has finished a change. The wait for the next one was nearly all of the 18 s that a new cluster took.

## Figures

`go run ./keyyears` in `benchmarks`. One ledger applies the rotations in memory, and its keys are restored into every shard of three real nodes. All processes shared two cores of a busy machine, with their data on tmpfs.

| After 263,000 rotations | A shard's values | `keys root use`, three runs |
|---|--:|--:|
| 3 idle shards | 402 bytes | 0.1 s |
| 3 shards with a commit in every generation | 26.8 MB | 0.3 s |
| 1 shard whose years were all before level 2 | 58.1 MB | 15.1 to 16.1 s |
| 256 shards with a commit in every generation | 26.8 MB | 13.4 to 23.0 s |

In the last row only three shards had the pages themselves, which a change does not read. All had the 2,054 page keys.
It first took 37 to 55 s. Each page key named the page before it, and a change followed that list with a point read for each, which took half of the nodes' time.
One scan now reads 1,024 of them, and the list is gone. The other rows are from before that.

## What is left

- A key under the old root key leaves every row and every later backup, but it can stay in a live disk's log segments and uncompacted tables. After a leak, the manual still has the nodes wiped in turn.
- A generation stays even after a retention has dropped all its versions.
- A child gets every generation that its parent used, also those used only by the other half.
- Each checkpoint leaves a mark of about 25 bytes until a retention sweeps it, and an idle shard makes one for each rotation. By arithmetic that is 7 MB in five years.
