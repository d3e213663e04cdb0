# Power cuts on real machines

These runs were made before the first release. [docs/internals/testing.md](../docs/internals/testing.md#power-loss) has the method.

Three nodes, three anchors and the load ran on seven VMs whose power cuts drop unsynced writes, with keys rotating every 5 s.
Direct I/O survives such a cut even with no sync, so two altered builds (`go build -overlay`) show that the syncs themselves matter.
The shipped build was commit `7ac8de7`. The altered builds, and the client's test below, are of earlier commits.

| Build | Power cuts | Calls | Result |
|---|---|---|---|
| As shipped | 11, two during partitions: 4 of one machine, 1 of all nodes, 1 of all anchors, 5 of everything | 301,822 | Every guarantee held |
| As shipped, beside `ledgerlock bench --rate 10000`, so that contents stay in log segments | 5: 1 of one node, 1 of all nodes, 3 of everything | 56,447, and the bench's 801,278 commits | Every guarantee held. No answer to the bench was wrong or unknown, and all 831,027 versions of its objects were read back. |
| Without `O_DIRECT` | 6, of which 3 of everything | 99,103 | Every guarantee held |
| Without `O_DIRECT` or `fdatasync` | 1 of everything | 142,977 | Commits were lost. Clients' proofs halted every shard, and the check failed. |

For a client's own power loss, 100 `ledgerlock commit` commands were started over a link with a 2 s round trip, and their machine lost power meanwhile.
All 28 whose commit had happened without their knowing had the intent on disk, and `reconcile` reported it. Without `fdatasync`, none of 28 had.
