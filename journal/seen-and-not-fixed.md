# Seen, and without a test

Independent testing showed these, or a fix left them. None lost a commit or gave a wrong verdict. Each still needs a fix, or a test that is expected to fail.

| What | How to see it | What we know |
|---|---|---|
| A repaired replica keeps about 85 MB too much | A damaged store on a small disk, once in five runs | It did not show in 12 more runs, with 170 MiB on disks of 300 to 600, four of them with a kill. A copy that starts again leaves nothing behind. It may have been [the files that compactions left open](bugs/put-off-compaction-keeps-its-space.md). |
| A paused leader is sometimes replaced after 1.4 to 1.9 s | On three idle nodes, pause each leader for 3 s, 2 s after the last pause has ended. [It showed in 5 of 38.](promises-of-0.6.md#what-it-found) | With 8 s between the pauses, all 20 took under 0.5 s. The host was busy, and the cause is not traced. |
| A commit reaches 60,000 watchers later than in 0.5 | [Run `benchmarks/watchers`.](figures-of-0.6.md#before-the-final-code) | A delivery takes 17% more of the nodes' CPU. The cause is not traced. |
| A running write passes the `reconcile` of a stand-in directory, outside Linux or under another root | Move the state directory aside, run `reconcile`, and move it back. | [The lock that finds such a write](proof-that-an-open-has-ended.md) needs Linux, and one root for both processes. |
| An agent's check reads the old contents at an absolute path | Run the agent without the right to mount. | [Only a mount can show it the new ones there.](checks-view.md) |
| With `--confirm-within`, an outage during a first version's trial removes the file | Cut the link during that trial. | The appliance had no file before, so that is its last good state. |
| `resume` can't use the record to refuse, while a set of anchors is silent | Roll a cluster of two sets back, and start one. | [It prints what only the record has as `UNKNOWN`.](bugs/two-sets-false-rollback.md) |
| A store keeps contents past the retention | Interrupt a copy under release 0.6, and upgrade. | [New copies are mended](bugs/interrupted-copy-escapes-retention.md). Replacing the replica mends an old one. |
| `quota`, `retention` and `token create` exit 1 though the change may be made | Let one time out. | The commands that change the register exit 4. |
| A backup, or a running archiver, waits for ever for its own directory | Hang that mount. | [Only the record, and an archive that is being read, have a limit.](bugs/silent-place-stops-admins.md) |
| An admin's `watch` ends at a node that waits for `restore --fetch` | Start such a node at an address of the profile. | [Other callers go on.](bugs/fetching-node-ends-watches.md) |
| After a node's pause at 100,000 commits a second, the slowest call takes 1.4 to 1.5 s, where 0.6's took 0.9 to 1.05 | `DATA_DIR=/dev/shm PARTS=5 benchmarks/failover.sh pause 100000 --fleet`, three times of three | p99 is the same. In a trace, the slow calls were in a healthy node's line, which said so. We suspect that calls of a lower rank starve while it catches up. |
| A client's fifth call waits for a connection until its deadline, though datagrams pass | Refuse TCP, or fill the nodes, and make five small calls at once. 0.6 has it too. | Nothing wakes a call that waits for a connection when a datagram's place comes free. |
| An emergency rotation leaves callers in doubt for 13 to 23 s if the fleet is larger than the nodes' files | 1,560 clients, and three nodes of 500 files each | Not traced. Each ticket needs a connection, which lingers. |
| A request that waits through an outage is closed as `key_retired`, if keys rotate every 2 s | `TestRequestsThatWaitedThroughAnOutageAreNotClosed`, in 9 of seeds 1 to 20. It was 3 before [the bucket](one-bucket.md). | A client may come back one gap after its shard does. |
| A commit takes 6.4 s on a link that loses and delays many datagrams | `TestCommitsSurviveDatagramsThatAreLostRepeatedAndLate`, in 1 of 12 seeds | Once its quick tries are spent, a client has one in each gap. |
| After a node's removal, a client may ask that node for its new ticket, and wait 300 ms | Start the writers of `TestReplacingTheLeadersNodeKeepsNoCommitWaitingForATick` at node a. | It goes by its profile's addresses first. |

## Why a run of CI failed

Two faults showed only in whole runs, where the machine is at its busiest.

- The scenario `identity` gives every certificate 3 s, and then renews machines and clients in one command. On a slow machine the first ones expired before that. The command then waited for a cluster that could not serve, and wrote nothing, so a user with expired machines would have been stuck too. Such machines' certificates are now renewed first.
- The race detector's reports from the scenarios' other processes failed no test. They now do, which showed one race in the audit and one in the retry of a bucket's upload.

To look for other tests that depend on speed, we ran `e2e` and the scenarios with a command that sleeps 2 s before it starts. None failed.
