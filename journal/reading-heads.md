# Reading the head's contents

**Problem.** Reads far outnumber writes, and we had timed only `Head` under load. With `bench --read-contents`, 80,000 `Get`s a second beside 20,000 commits
had a p99 of 484 ms on 8 cores, and pushed the commits' to 65.

**How we knew why.** A `Get` cost a node 30 µs to fetch the receipt and the contents: two look-ups in Pebble, opening a segment, a read, and the binding's hash.
The log bypasses the page cache, so each version's first read went to the disk, and only four tasks did that. Their replies reached the signer one by one,
which cost another 6.5 µs a read in signatures.

| Option, one run each on a busy machine | Reads' p99 | Commits' p99 |
|---|--:|--:|
| 4 readers | 484 ms | 65 ms |
| 16 readers | 161 ms | 116 ms |
| 8 readers, and the heads that were read last in memory | 34 ms | 36 ms |

More readers only moved the wait to the commits. We chose the cache: up to 96 MiB a node, of heads up to 16 KiB.

**Why it is safe.** The read still waits for a new entry, and gets its fresh statement there. The cache answers only if it has that very head, hash included,
and a version never changes. So nothing needs to be invalidated.

We did not fill it at commit time. That would cost every commit a copy, for reads that may never come.
