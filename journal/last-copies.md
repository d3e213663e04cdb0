# Nothing deletes what may be the last copy

## The problem

With the only store of a shard put aside, a salvage copied the empty one that had taken its place, and called that intact. Accepting the loss then deleted the damaged store, in which 49 of 50 versions were whole.
The tests of a salvage had used stale stores, never damaged ones, and nothing checked what was left on a disk after a loss.

## Every deletion

| What went | When | Now |
|---|---|---|
| A lost shard's stores, and their segments | Once the deletion of its replicas was anchored | They stay until an operator deletes them |
| A store that no promise names | At a start | Only once the node's map is new enough to show that the shard lives on. A damaged one stays. |
| The store that is aside | When its replica rejoined | Contents that no peer could send are first looked for in it. If it does not open, it is then kept. |
| A replacement that was damaged too | When the first store was put back | It goes aside as well, unless it holds no entry |
| The store that is aside | When a failed `stat` made it seem absent | A rename never replaces anything |
| Segments of a replica that had lost its store | When another shard collected | They stay until it rejoins, and are searched for missing contents |
| Segments with entries after a bad batch | The same | They stay until a store has those entries |

## Keeping a lost shard's files

| Option | Outcome |
|---|---|
| Delete them if the backup reaches as far | A node can't tell whether the backup has all contents |
| Keep every segment that exists at each start | The log would grow with each restart |
| **Keep the store, with a note of the newest segment at that time** | Chosen. It needs no store that opens, and deleting the directory undoes it. |

It costs disk: the old store beside the new one, and every segment that existed at the loss, whichever shard wrote it.

## The salvage

It used to open a waiting node's replicas as a start does, which moves stores and writes to them. It now only reads, so it also works on a read-only disk.
An offline command was the other choice there. A node that only offers its disk needs no second way to make a backup, and lets one salvage merge the contents of all replicas.

A plain backup still fails on contents that no replica has. If it did not, a job that ran while the one good replica was down would quietly save less.

A salvage takes the records of one copy, and does not merge those. It names any copy that reaches further and could not be read.
