# Salvaging past a hole

## The problem

A salvage ended before the first record that no store could read. It had to pretend that the store was at an earlier entry, so it lost everything after that record, and it refused in four cases:
the shard's first block, a record behind the history retention, a head of that time whose contents were dropped, and a split under way. One damaged block of values took the whole shard too.
So 4 KiB of damage could cost a shard, though every head and nearly every record could be read. The [bug's entry](bugs/last-store-damaged-salvages-nothing.md) has the scenes.

## Values

Each value is written twice, in rows of two kinds that never share a file. A copy of a store changes to the other kind whenever it meets damage, so it fails only if both rows of one value are gone.

| Question | Options | Chosen |
|---|---|---|
| When the second rows begin | With an entry of the log at level 2, or in each store by itself | In each store. They are never sent, so replicas need not agree on them, and a cluster has them before its upgrade is finished. |
| How to know that they are current, since a machine may go back to a release that changes only the first | A row among them with the store's entry, or a flag in the applied row | The flag. The earlier release ignores it and rewrites that row without it. A row of their own would add a file and its sync to every checkpoint. |
| Whether a replica that serves reads the second row | Yes, or only copies do | Only copies. A replica that went on would hide the damage until the second row had gone too. It now rebuilds its store from the one that it has put aside. |

## Records

A receipt has the version, hash and position of the one before it, and a head has those of its own receipt. So the rows on both sides of a hole say exactly which versions it took. Closures leave no such trace, and are known only by the range of entries.

**How a store says that something is missing.**

| Option | Why not, or why |
|---|---|
| A list of ranges among the values | Every look-up would consult it, and a chain would still be cut: versions are found by walking back from a milestone, so up to 15 intact receipts before a hole would be out of reach. |
| Receipts that are remade from the contents, which have all that a version's hash covers | The time of a receipt is in its entry, which is gone. A verdict would be given again with other bytes. |
| **One record for each run of missing versions, where the last of them lay** | The chain stays whole. Copies, splits and retentions treat it as any receipt, and a retention drops it in the end. |

Such a record is safe only in a new epoch, whose floor makes every ID without a record too old to tell. So a part with holes seeds no repair, and needs level 2.

**Finding the end of the damage.** Pebble's iterators stop at a damaged block, and say nothing of its range of keys.
Probing each entry in turn is exact, but a block of a quiet shard may span a million entries. Doubling the step can pass over a good block between two bad ones.
An error names its block, and a block has one range of keys, so a binary search for the last key with the same error is both exact and short. A bad sector's error had no offset, and got one.

A damaged block also hides the rows of other tables in its range, and a table of rewritten rows can span a shard's whole history. Within the range, each table is therefore read alone, around its own damage.
Each other copy is asked too, and the step ends where the first of them can read on.

**The log after the store.** Applying it to a store with a hole could give a wrong verdict: the retry of a commit whose receipt is missing would be closed, since its head has moved.
Dropping the whole log would cost up to a checkpoint of commits for damage that is usually old. The log ends before the first request that a hole could decide otherwise:
an ID that is not above its object's highest and has no verdict that can be read, a seen head among the missing versions, or evidence about such an object. A new ID is above the highest, so most logs are kept whole.

**A wrong guess.** The first version reported a copy's progress as the last row that it had sent. Between two tables, and before the first, that is not where the damage is, so the search found none there, and the first block was still fatal.

## Other choices

- `backup combine` fills a hole from the other backup, since old records are the likeliest to be in the last one. It takes the marks of missing versions out, and closes the chains again over what is left.
- Intact contents stay in the part even if their receipts are missing. The cluster can't serve them, but `backup extract` can open them, since a store holds only requests that committed. So a head in a hole can be committed again.
- `backup extract` applies the entries after the store to an excerpt in memory, by the real verdict table. Picking a request from the log by its version could return one that was closed.
- A part with a hole wins over an intact one that ends earlier. It lacks some receipts, but no head goes back.

## What remains

Bytes with no intact copy. If an object's head, its last records and their requests are all damaged, the head is [remade from what is left](bugs/salvage-cannot-see-a-version-without-a-trace.md), and the salvage says that it may be behind.
A hole that spans the history retention's horizon may be blamed for versions that the retention had dropped.
