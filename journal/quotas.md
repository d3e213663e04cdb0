# Quotas

## The problem

Any client that could write one object could fill its shard's disks, which stops commits for everyone. The docs listed that as a limit, so no test looked for it.

## Where the limits are kept

Both are checked by the leader, before the log. Deciding them in the log would have made them exact, but would change the verdict table, and a refusal would need a record of its own.

**Growth** is a token bucket for each name, in the leader's memory. It is charged at admission, so commits under way can't overshoot, and nothing is added to applying an entry.
A total of all bytes ever stored was rejected: with history kept for ever, every honest appliance would reach it one day.

**Live bytes** must outlast a restart, a repair and a split.

| Option | Why not |
|---|---|
| A row with each author's sum | A split would have to rewrite it, and each commit would change a second row. |
| Reading every head's request when a node starts to lead | That reads all the contents. |
| Counting in the background at the first commit | Commits pass unchecked meanwhile, or wait just after a failover. |
| Six bytes in each object's row, summed when the ledger opens or its range changes | Chosen |

The six bytes are a 32-bit hash of the author, and the size in units of 64 bytes. They fit in the padding of a cached object, which stays at two cache lines.
Among 600,000 names about 40 pairs share a hash, and are [told apart](bugs/names-share-live-bytes.md) before either is refused. The sums come from memory, unless the store has more objects than it caches. It then reads its rows once more, in the replica's task.
A commit of the same size by the same author changes no sum, and admission looks at the sums only once some author is near the limit.

## The defaults

One gateway must be able to write 250,000 commits of 1 KiB a second for a minute. With three shards that is nearly 8 GB on each. An appliance needs a millionth of that.
A fixed default that allows the first does not protect a small disk, so the default follows the disk: a day's growth is at most an eighth of it.
That load needs disks of about 190 GB, or a higher limit. The floor of 64 MiB keeps room for some commits of the largest size.

## Retries

A client over a limit goes through the same admission as on a full disk: a commit whose ID has a record enters the log without its contents, and is answered from the record.
That misses a copy whose original has used up the allowance and is still in the log. So after a refusal the library looks the ID up, which waits for a new entry.

## Cost

Admitting a commit of a fleet takes 165 ns (`BenchmarkAdmitCommit`), and an admin's skips even that. One enrolled client offered 60,000 commits a second for 5 s, to servers on six cores
of a shared machine. In three runs each, a commit took 54.2 to 54.7 µs of server time with quotas and turns, and 53.6 to 56.0 µs with both taken out. The difference is below the noise.
