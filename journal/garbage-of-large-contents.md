# A node's memory under large contents

## The problem

The manual said that a node holds about 1 GiB under full load. Hundreds of clients that commit and read 1 MiB took one to 1.7 GiB.

Our first runs, with three shards, peaked at 0.8 to 1.0 GiB and showed nothing. With 96 shards on three nodes the peak was 1.8 GiB, and 2.3 GiB without cgo, as releases are built: Pebble's cache is then on Go's heap.
The live heap was 0.6 to 1.0 GiB. Most of it was commits in flight, each as a frame, an admitted request and a Raft entry. The other half of the peak was garbage, since Go lets that grow as large as the live heap.

## Options

| Option | |
|---|---|
| A fixed `GOMEMLIMIT` | A node with 60,000 connections, or with a follower that is behind, has more than any such limit alive. It would spend half its time collecting. |
| A lower `GOGC` for all | Collections are a large part of [the tail](tail-of-the-commit.md) under the standard load, which is within the manual's figure already. |
| Smaller memtables on a node with many replicas | Cache and memtables together were only 165 MiB of the profile. |
| Fewer copies of a commit | It would help more, but changes the commit path. Not tried. |
| **A lower `GOGC` only for a heap over 512 MiB that has few pointers** | Chosen. Contents cost a collection almost nothing. |

## Results

`bench --fleet --fresh --blocking --objects 600 --size 1048576 --rate 0 --read-rate 0 --read-contents --duration 10s`, against three nodes with eight threads each, on tmpfs, built without cgo.
The machine was very busy, so the rates say little. The runs alternated, and each figure is the highest peak of resident memory among the three nodes, in MiB.

| Shards | `GOGC=100` | Adjusted | Commits a second, before and after |
|--:|---|---|---|
| 96 | 2,037; 2,010; 1,757 | 1,318; 1,328; 1,469 | 63, 57, 79; 71, 80, 89 |
| 3 | 979; 965; 1,062 | 993; 964; 972 | 130, 105, 165; 119, 147, 157 |
