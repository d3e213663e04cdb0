# The agent: record first, and say only what can be known

## A hook runs at least once

A hook's effects are outside any transaction, so a crash right after it can't be told from a crash right before. Skipping it would leave a service on
old contents for good, so we repeat it, and pass it the version and ID. The record is written before the file, not after. Otherwise a crash between the two
leaves a file that is newer than its record, which looks like a restore, and lets a rolled-back cluster replace it with an older version.

The library keeps its own proof of the newest head, but doesn't sync it. The agent's record is synced, and is what stops an older version.

## Noticing a restore

When the file and the record disagree, one was restored or edited. When both were restored together they agree, and only the head shows that time has passed.
That is the same as having been switched off. Two ways to tell them apart were rejected without being built:

| Option | Why not |
|---|---|
| Commit what was applied to a second object | Each appliance would need the right to write, and each change would cost the fleet 60,000 more commits. |
| Record the inode and change time | They show a restore by copying, but not one of a block device, which is the usual kind. |

So the message names both causes, and the agent acts alike on them.

## After an accepted loss

The file may hold a version that the cluster no longer has. Following the head would put older contents on the appliance, and waiting for an
acknowledgement on each one would strand a fleet. So the agent waits for a version from a later epoch, which must have been committed since the loss.
It first shared the application's state directory for its proofs. Its acknowledgement would then have hidden the loss from `reconcile`, so it now keeps its own.

## Memory

The limit is 30 MB, and the agent is the same binary as the server. These are peak resident sizes after 200 versions of 1 MiB (`benchmarks/agent-memory.sh`).

| Build | KiB |
|---|--:|
| Go's defaults, on 14 cores | 27,912 |
| The same, with `GOMAXPROCS=64` | 34,376 |
| One processor, and a collection at 25% growth | 26,056 |
| The same, once the binary had grown from 32 to about 38 MB | 30,800 |
| And unmapping the program's clean pages after the start | 23,232 |

We had expected the heap to matter most. But of those 30,800 KiB, over 20,000 were mapped program, much of it touched once, by the initializers of packages that only the server uses.
A separate binary would be smaller still, at the price of a second thing to ship.

With a binary of 61 MB, which also has the S3 client and the TPM's library, the same benchmark gave these, in KiB:

| The binary | Idle, with 1 KiB and 1 MiB | Peak | The previous release, idle and peak |
|---|---|---|---|
| Read from the disk | 13,240 and 16,728 | 29,300 and 30,992 | 21,852 and 25,092; 26,544 |
| On tmpfs | 13,472 and 19,276 | 30,208 and 30,764 | 21,896 and 25,708; 26,264 |

The peak is mostly reached before `main`: `ledgerlock version` alone takes 26,968. The agent's own memory is 6 to 9 MB, and the rest is clean pages of the program.
A binary that the linker has just written to ext4 stays cached in pieces of 2 MB, which are mapped whole. After two idle minutes that one showed 39,744, a copy of it 18,952, and a fresh build of the previous release 33,756.
`MADV_NOHUGEPAGE` with `MADV_RANDOM` gave 39,400, so it was not kept.
