# Restoring in parallel

## The problem

One machine reads the archive twice, once for the plan and once to confirm it. It writes seeds, rewrites them without dropped contents, and an admin copies them. Each replica then reads its seed twice more.
Nodes can't fetch their own shards, because a segment and its annexes mix the pages of all ranges, and the chain is checked by replaying every page in order.

## The design

1. In a new format, an annex has the pages of one range. The signed header lists each annex's range, hash and size, so the headers give the plan. A backup's manifest is such a plan already.
2. `restore` writes folders with a list of parts to fetch, and presigned URLs that expire, in place of seeds. That list determines the stores, so its hash replaces the seed's in the map.
3. The new nodes start without anchors or Raft. Each checks a part's hash, imports it into an empty store, and deletes that store after any failure. `status` shows their progress.
4. Only once a majority of each shard has verified its parts does `restore --confirm` retire the old anchors and claim the record. The ceiling of IDs and the access log are final only then, so they reach the nodes with the first `resume`. The wait of two minutes overlaps the import.
5. Unsigned backups, and sources that nodes can't reach, keep today's way.

## Without a new format

A node could skip the first reading of a seed while its store is empty, and `--confirm` could keep the plan's seeds. Importing a node's shards in turn, and deleting each seed, should lower its disk's peak from twice the seeds to about 1.3 times. None of that has been measured.
