# Memory outside Go's heap

## The problem

The manual gives a node 1 to 1.5 GiB. In a long run with commits of 100 B, one that `go install` had built reached 2.3 GB, and 0.9 of that lay outside Go's heap.
With cgo, Pebble takes its cache of 128 MiB and its memtables from `calloc`. We suspected the memtables, or a cache that `cacheRefund` had let grow. It was neither.

## The cause

glibc gives each thread its own arena, and keeps there what is freed. A goroutine that fills the cache runs on any thread, so every arena grows towards the size of the whole cache.

`NODES=1 RETENTION=10s benchmarks/memory.sh --size 100 --objects 200000`, both at once on four cores each of a busy machine, at about 50,000 commits/s. These are resident MiB, from `smaps`, one run each:

| | Outside the heap, every 10 s from the 30th | Go's heap | Peak, with the final reads and deletes |
|---|---|--:|--:|
| glibc's defaults | 129, 187, 236, 300, 335, 385 | 1,110 to 1,160 | 1,985 |
| One arena, and blocks from 128 KiB mapped by themselves | 130, 162, 162, 167, 168, 167 | 1,080 to 1,110 | 1,621 |

The rest of that peak was garbage. The final reads keep many small objects alive, so [the collector](garbage-of-large-contents.md) let a live heap of 818 MB double.

## Options

| Option | |
|---|---|
| `MALLOC_ARENA_MAX` in the service's unit | It misses whoever starts a node by hand. |
| Build without cgo | `go install` can't be told to, and Pebble has no tag for it. |
| `malloc_trim` on a timer | Not built. It can't give back a page that holds one live block. |
| **`mallopt`, before Go starts its threads** | Chosen. Only a miss in the cache takes the one arena's lock. |
| `GOMEMLIMIT` | A node with more alive than that would do little but collect. |
| **Less room for garbage while the live heap is under 1.25 GiB** | Chosen. It never goes below 25%, and each busy connection adds 30 KiB. |

## With ten times as much data

`NODES=1 DURATION_S=150 benchmarks/memory.sh --objects 200000`, with cgo, took 89,000 commits/s of 1 KiB on seven cores of a busy machine. It is one run.
From 1.6 GiB on disk to 19.9, the node held 950 to 1,020 MiB, with a peak of 1,116. Reading all heads at once then took it to 1,454.
