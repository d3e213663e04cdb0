# What a committed entry costs a replica

## The problem

A profile of three nodes at 100,000 commits a second put 28% of their CPU in applying entries and storing them: about 6 µs a commit on each replica.
The goal was 2.5. And after each start, Raft's loop read every object's head from the disk the first time that a commit named it, three times for a new object,
while it held the lock that all readers need.

No check showed either, because nothing measured this part alone. Now `BenchmarkApply` in `internal/server/ledger` does: 60,000 objects in three shards, Zipf 0.9, 1 KiB,
entries of 50 to 200 commits, and checkpoints at the default sizes. All figures are from a shared 32-core EPYC VM, with builds that have no cgo, like the releases.
Runs of one build differ by about 10%, so the smaller gains below are uncertain.

## The result

| For a commit, on one replica | Before | After |
|---|--:|--:|
| Benchmark, 1,000,000 commits: CPU, µs (three runs) | 4.8 to 5.1 | 2.5 to 2.9 |
| The part of that on Raft's loop | 2.3 to 2.4 | 1.1 to 1.3 |
| The same, with contents copied into Pebble (two runs) | 10.6, 11.1 | 5.8, 6.2 |
| Bytes that Pebble writes, beside the log's 1,352 | 247 | 234 |
| Real nodes at 100,000/s, by `perf`: applying, µs (two runs) | 3.1, 3.0 | 2.0, 1.9 |
| Storing | 3.4, 2.9 | 1.7, 1.9 |
| Collecting garbage, for the whole node | 0.3 | 0.1 |

So real nodes spend about 3.7 µs, and miss the goal. Their caches are colder than the benchmark's, and a leader also hands each result to its call.
The later build also had other changes, outside this path. The first run of the earlier one fell behind the load.

## What each change gains

| Change | By itself |
|---|---|
| Tables go to the kernel 256 KiB at a time. Pebble made a system call for each 4 KiB block. | 3.4 to 2.8 µs. With copied contents, 9.2 to 5.7. |
| The objects are in a table without pointers, all loaded at the start. A commit takes the lock twice in place of three times, and hashes no name with SHA-256. | On the loop, 2.25 to 1.3 µs. These were not measured apart. About a tenth of the old figure was reading new objects from Pebble. |
| Small kinds of row share files: six for a typical flush, where there were nine | 5.1 to 4.9 µs |
| Heads are sorted before they go to Pebble | 5.1 to 5.0 µs, which is within the noise. In real nodes, inserting them fell from 1.8% of the CPU to 0.5, and sorting takes 0.5. |
| A compaction waits for four checkpoints in place of two | 247 to 230 bytes. With 600,000 objects and 15 million commits, 473 to 335 bytes, and 6.7 to 5.1 µs. |
| Pebble's first level holds 8 MiB in place of 64 | See below |

**A commit cost more as its store grew.** Milestones have random keys, so each compaction rewrote all that were in the first level. Pebble moves them down last,
since they overlap the most. A short benchmark hides that, so we put 17 million records in one store, which is a shard's share of 50 million.

| Checkpoints for each compaction; first level | Milestones rewritten, bytes a commit | CPU, µs | Reading a head's receipt, µs |
|---|--:|--:|--:|
| 2; 64 MiB, as it was | 52 | 3.1 | 29 |
| 4; 64 MiB | 46 | 3.0 | 21 |
| **4; 8 MiB** | 18 | 2.3 | 8 |
| 4; 2 MiB | 9 | 2.2 | 10 |
| 8; 8 MiB | 12 | 2.1 | 27 |

Each is one run, of the store alone. With 64 MiB, or with longer waits, over a hundred small files also stayed in level 0. Reads were slow in just those runs.
2 MiB is less than one checkpoint's heads in a large fleet, so we took 8.

## Heads in memory

| Option | Outcome |
|---|---|
| Read an entry's objects in the background once it is appended | It races the commit, which is a millisecond away, and each entry is decoded twice. Not built. |
| **Read all objects when the store opens** | Chosen. A miss then means that the object does not exist, so new objects need no disk either. |

Opening took 24 ms for 20,000 objects, 134 ms for 200,000 and 0.7 s for a million, with the files in the page cache. An object takes about 150 bytes and its name.
After a transfer only the objects that it brought are changed, so a split's last round does not wait for the rest.

A shard with over 1,048,576 objects works as before: it keeps those in use, and the loop reads the others. A reader now lets go of the lock while it waits for the disk.
So that this path stays tested, a third of the simulator's seeds allow a store only one object.
A retry, and a request that names an old head, still read records on the loop.

The hash table is our own, because Go's map gives no way to start many look-ups at once, and waiting for memory is most of their cost. It doubles in one step.
On a busy machine, the longest insertion took 7 ms on the way to 200,000 objects, and 35 ms on the way to a million.

## What did not help, or was not built

| Idea | Outcome |
|---|---|
| Blocks of 16 or 32 KiB | They gain about 0.35 µs without the buffer, and with it 0.1 or less, but 0.8 for copied contents. Cold reads of those took 38 to 50 µs in place of 29 to 34. |
| A memtable of 4 MiB | The same CPU, and 85 more bytes of garbage a commit |
| A log entry that does not name the same head twice | The second name is about 39 bytes, or 2.4% of what a commit puts on disk. That is not worth a feature level. |
| A hand-written decoder for commits | The generated one takes 130 to 165 ns when its input is warm, so at most 1% of a node is at stake. Half of its largest function was one cache miss, on the field after the contents, which is now read ahead. |
| Tuning the statement's encoding | It takes 55 ns, and our attempt was slower. |
| Compression | Not tried. Two thirds of a record are hashes and random bytes. |
| Records that leave out what the logged request has | It would save 80 bytes, but a receipt must outlive its contents and their damage. |

Two guesses were wrong. We thought that contents are copied into Pebble at 20,000/s. They are not: after about 400,000 commits, a node had 90 MB of stores and 593 MB of log.
And we first kept the objects in arrays behind pointers. Go checks such a pointer for nil by reading the array's first byte, which was a cache miss of its own, and a third of the reading ahead.

## What is left

Of a real node's 3.7 µs, heads take about 0.7: they are sorted, flushed and compacted at each checkpoint. Rebuilding them from records would need a new format.
Creating files took 0.4, nearly all of it in ext4's search for an inode that was not freed lately, on a disk that many jobs shared. The hash that links a version takes 0.3.
