# The path of an entry's bytes

The goal was 10 µs a commit for transport, Raft, the log and the anchors together, at 250,000/s. **We measured about 14 µs at 150,000/s,** which is where 8 cores of a shared VM saturated,
and that leaves out the scheduler's share. We could not run 250,000/s there.

## Where it goes

One `perf` run, three nodes, 1 KiB contents, in µs a commit:

| Step | All | Of which |
|---|--:|---|
| Proposing, and Raft | 2.1 | Gathering the requests 0.5; Raft's clone 0.1 |
| Sending | 3.6 | Encrypting 1.0; copies 0.6; waking the receiver 0.5 |
| Receiving | 2.7 | Decrypting 1.0; copies 0.3; zeroing the frame 0.1 |
| The log | 2.6 | The copy 0.6; its checksum 0.4; most of the rest is system calls |
| Anchors, at both ends | About 3 | See [cheaper-anchors.md](cheaper-anchors.md) |

The leader copies an entry three times: into the proposal, in Raft's clone, and into the log's buffer. For each follower it is then copied by TLS, into the gathered write, and by the kernel.
The follower copies it out of the kernel, out of TLS, and into its log's buffer. No copy costs more than 0.6 µs, and the first to touch cold memory pays the most.
Perhaps half of the total is per round, not per byte, so it falls as the rate rises.

## What we changed

- **An entry is no longer copied into each follower's queue.** `Conn.SendParts` sends it from where it lies. The gain in time is within the noise: about 3.5 µs for sending, before and after, at 110,000/s.
  We kept it for memory, since a follower that did not read could hold 64 MiB of copies.
- **Heap sampling is off** unless `serve` has `--pprof`. It records a stack every 512 KiB, which is every second or third entry, and took 0.1 µs in the leader's task.

## What didn't help

At 110,000/s, one run each. Receiving took 3.4 µs without any of them.

| Guess | Result |
|---|---|
| A buffer of 256 KiB under TLS, which reads little more than a record at a time | A fifth fewer reads, and 3.4 µs. The extra copy costs what the calls did. |
| Frames cut from slabs of huge pages, against page faults | 5.5 µs, and 350 MiB more memory. Each new slab is faulted in afresh. |
| Frames that are not zeroed | 3.6 µs |
| `O_DSYNC` for the log, in place of `fdatasync` | In a loop, 160 to 211 µs a write against 203 to 289. In the nodes, 4.27 and 4.41 cores against 4.33 and 4.66, and the same idle commit. At a thousand writes a second it is worth about 0.3 µs a commit. |

`O_DSYNC` is as durable on Linux. But direct writes survive our [power cuts](../docs/internals/testing.md#power-loss) with no sync at all, so that test could not tell if it weren't, and macOS would need the sync anyway. We kept the explicit one.

## What we weighed, and left

- **Writing into extents that were written before** is cheaper in a loop: 144 and 195 µs for 512 KiB, against 289 and 204. Zeroing ahead doubles the bytes on a disk that is the next limit,
  and under load no segment is free for reuse, since stores point into them. Creating segments is about 0.15 µs a commit.
- **Reusing frames.** Stores, readers and transfers point into entries for as long as they like. Allocating and faulting cost about 0.5 µs, which is too little for that risk.
- **Avoiding Raft's clone** by proposing a stub and filling it in would blind Raft's limit on bytes in flight. The clone is also the entry's one allocation.
