# Backups and restores, side by side

## The problem

A backup took its shards in turn: 56 s for 256. It ran at 43 MB/s, and a restore at about 30.

## What changed

| Step | Why |
|---|---|
| 16 shards are copied at once, each from the follower that is sending least | A shard costs four connections and a checkpoint, whatever its size. |
| A backup's copy is no longer held to 96 MiB/s | With 16 copies that limit protected no network, and with three it stood below the goal. The node's share for background work still holds. `--max-rate` limits the whole backup. |
| Parts are verified side by side, and only one of a part's two readers hashes it | Every reader used to compute a SHA-256, also on a node that plants a seed. |
| The check keeps 16 bytes of each name's hash, in one map | It had two maps of names, and now several checks run at once. A census also leaves out the retired keys, which are up to 27 MB for each shard. |
| A restore writes each seed once, and links it into the other nodes' folders | It read, hashed and wrote each part three times. |

A salvage still takes one shard at a time. The search for a child opens its parent's damaged stores, and we did not want two searches to meet there.

All of a backup's files go through `backup.Place`, which reads and writes whole files as streams. Verifying reads a part twice, side by side, which will matter for a distant place.

## Figures

`benchmarks/backup.sh` with 200,000 objects, 603 MB, and three shards. The command, three nodes and three anchors shared two cores of a busy machine, on tmpfs. Each figure is one run. The steps were not measured apart.

| | Before | After |
|---|--:|--:|
| `backup create`, with its verification | 57 MB/s | 146 MB/s |
| `backup verify` | 164 MB/s | 324 MB/s |
| `restore` | 59 MB/s, 13.3 s of CPU | 231 MB/s, 4.6 s |
| The restored nodes' first start | 98 MB/s | 123 MB/s |
| The command's memory | 71 MB | 129 MB |

On those cores 256 empty shards took 5.1 s. From 60 ms away, 96 took 7.5 s.

With 256 shards and 909 MB, at a load average over 100, the backup took 41 s, which is only 21 MB/s. The verification ran at 262 MB/s, the restore at 169, and the first start at 56, with 1.3 GB in a node.
The command stayed within 80 MB, and used only 13 s of CPU. Our guess is the share for background work: it goes by the time that a step took, so a starved node rests after every frame. We did not trace it.
The goal of 300 MB/s has been seen only for the verification. No run had a quiet machine.

## The second round

**The guess about 256 shards was wrong.** A node's profile had 76% of its time in `pread`. A snapshot read 1 MiB of the log for each entry that lay outside its last window. With 256 shards in one log that is nearly every entry, so the backup copied the node's whole log once for each shard. The share's rests only followed from that.

| Step | Alone it gave, on three cores shared by all processes, for 600 MB |
|---|---|
| The kernel fetches the window (`FADV_WILLNEED`), and only the entry is copied. The disk is asked for the same ranges as before. Repairs and splits use the same code. | 256 shards: 15.6 and 16.8 s became 5.7 and 5.7 s. The first backup after the nodes' restart took 13.2 s. |
| A restore writes its seeds while it verifies, and hashes nothing twice | Not timed alone. With the next step, 7.6 s of CPU for 900 MB became 5.3 s. |
| The check reuses one decoder of requests | Verifying: 3.4 and 3.6 s of CPU became 3.0 and 3.3 s. |
| The reader of contents hashes the file, on another goroutine. Before, the other reader hashed it all before the comparison began. | Verifying one part: 0.61, 0.64 and 0.61 s became 0.50, 0.50 and 0.46 s. Three parts on three cores: no change. |

On a quiet machine with 32 cores and one disk, the first three steps together gave these rates for 900 MB, in MB/s. The host took processor time from the third round, in which the old build ran out of time.

| | 3 shards, before | After | 256 shards, before | After |
|---|---|---|---|---|
| `backup create`, with its verification | 136, 258, 170 | 297, 289, 142 | 66, 66 | 128, 131, 113 |
| `backup verify` | 564, 554, 458 | 650, 659, 525 | 1361, 1303 | 1572, 1600, 1471 |
| `restore` | 355, 321, 257 | 454, 449, 407 | 665, 608 | 970, 960, 970 |
| The first start | 289, 302, 234 | 355, 273, 272 | 131, 92 | 140, 89, 122 |

Restoring an archive of 256 shards first took 871 MB, since each seed kept a frame's buffer. With one pool it takes 347 MB. Ten times the history of 50,000 objects raised a restore's memory from 91 to 99 MB, or from 224 to 312 MB for an archive.

Tried or considered, and left:

- `GOGC=400` saved a fifth of a verification's time, for twice the memory.
- Reading only the wanted ranges from a cold disk would cost one seek for each kilobyte. It would win only where the log is much larger than memory, and has hundreds of shards. That case still reads the log once for each shard.
- A chain check by a multiset hash would need no memory for each object. A node that takes the seed holds all its heads anyway, and the errors would no longer name the object.

## The third round

These are for 256 shards and 900 MB, with all processes on six cores of a busy machine.

| Step | Alone it gave |
|---|---|
| A node opens 16 stores at a time. It had spent most of its first start in creating them in turn, since Pebble steps a new one through each of its formats, with a sync for each. | With the next step, a first start of 19 s became 8.8 s. That is one run each, under different loads. |
| A node takes in 16 seeds at a time. Before, it held most of the backup in memory. | 1,228 MB became 471 MB. |
| A copy that has ended no longer counts in the share for background work | 9.5, 5.8 and 5.2 s for `backup create` became 8.0, 5.3 and 5.1 s, which is within the noise. |
| Each part is verified as soon as it is copied | Nothing, so we took it out: 4.8, 5.0 and 4.4 s became 4.9, 5.0 and 4.5 s. With `--max-rate 130` both took 10 s, since the copies move in step. |

We also guessed that one slow write left an idle node's share divided by four. A trace showed no division: the copies used 75 to 88% of the one goroutine's time that the share allows.

## What is left

- With 256 shards on three nodes, the copies now spend half to three quarters of their time resting. A node gives background work one goroutine's time, and small scattered entries cost more of that. We kept the limit, since it protects commits.
- In a node's profile with 256 shards and 300 MB, `FADV_WILLNEED` took 0.68 of the 1.5 s that its copies computed, since each shard asks for the whole log again. Asking only after a read has missed the cache, or sharing the fetched ranges among the shards, was not tried.
- The check holds about 100 bytes for each object of the parts under way.
- A restore holds the access log in memory.
