# The promises of 0.6, checked against a record of calls

The product's own tests were written with the code. This check was written apart from it, from the brief and the manual, and its tools are not in this repository.
It records what clients send and get back while real processes fail under load, and judges that record. **It found no loss, wrong answer or broken promise.**

The figures are for the code of `152375f3`. Each server ran in a network namespace of its own, on one host. Three rounds at a time shared five cores, beside other work, so no time here is a measurement.

## The rounds

A round starts a production cluster, strikes it with random faults for 20 to 90 s, waits for calm, resolves every ID in doubt, and reads every history. Each round has a new seed.

| Rounds | What they add | Calls |
|---|---|--:|
| 12 | The library's calls, by datagram and by TLS: 275,488 versions, 23,050 unknowns, and 12,763 retries of decided IDs | 660,602 |
| 2 | Only TLS, one of them with full pipelines and 400 restless clients | 423,725 |
| 4 | Eight agents each, with bundles and approvals | |
| 2 | Saved tickets of keys that have lost their access, and rollouts to 30,000 objects | |

All 20 held. So did 50 rounds with 2.07 million calls on the commits from `f8a5b37d` to `36b53802`.
The faults were kills, pauses, power cuts, frozen disks, one-way and lossy links, damaged files, clones, and restored or wiped disks of nodes, anchors and clients. Admins meanwhile split shards, replaced machines, revoked names and changed keys.

## The promises

| Group | What must hold | How it was checked |
|---|---|---|
| Success is durable | No version has two receipts or contents, and the last history has all that was confirmed. | Every round of calls |
| One ID, one verdict | A retry gets the same signed bytes, and other contents are `reused`. | Racing and repeated IDs, from other clients and restored state directories |
| Failure is proven | Each closure has a cause among the calls, and nothing commits after it, or after a later `Open`. | The same |
| History moves forward | No read, list, watch or feed is behind what was seen before it began, or skips or repeats a version. | Every call against every earlier one |
| Faults only delay | Calls end within 30 s of the calm, and `status --strict` passes. | The slowest took 5.6 s. |
| Keys and retentions | Nothing commits under a retired key, or is dropped early. | Rotations every 1 to 60 s, 61 emergency ones tried, and retentions of 4 and 8 s |
| Datagrams | All of the above holds by datagram, and a replay changes nothing. | A relay carried 786,034. It lost 13,989, repeated 13,865, and delayed 17,791. It replayed 21,142 requests at any node, and 24,205 replies, up to 45 s later. The nodes counted 449,463 calls by datagram, with pings, and dropped 22,132 replays. An object's only writer was never fenced in 8,053 commits. |
| Late datagrams | A commit that first arrives after a revocation or an emergency rotation fails. | The relay kept 1,995 commits back for up to 12 s, and 847 of them then committed. None did of the 32 that a revocation had passed, or of the 283 that an emergency had. |
| Revoked keys | A saved ticket ends with its key. | 1,126 calls after a revocation. Also 90 with tickets of keys that were revoked, readmitted, replaced, expired, of a retired CA, or for another prefix. The first four also met a node that had been paused meanwhile, and was then restored. |
| Leaders move by load | No verdict depends on it. | Floods aimed at one node's shards, and every 5 s at another's. The logs have 28 handovers from a busy node. |
| Whole hosts | A host that goes back with its node and its anchor repairs itself. If most do, `resume` refuses. | One host went back or was emptied 7 times. Most or all went back 6 times, and `resume` never gave a token. The newer disks then returned. |
| Restores | Every verdict up to the printed time stays, byte for byte. Any other ID is too old, every name is told, revocations stay, and the old cluster is ended. | Five real restores were killed 25 times, and fetching nodes were killed, wiped and put back. Four were asked for every earlier verdict: 6,448 answers were the same, and 15,094 were too old. None of 2,589 IDs that were sent again committed. Also 17 rehearsals. |
| The admins' record | What one restore has given up stays so. | Two of those restores followed another, from a newer source. Each kept only what the first had. |
| Bundles and approvals | The directory is always one whole version, approved for that appliance. Nothing earlier follows a final change. | An observer and the hook hashed it, during 141 kills and power cuts, and 28 restored or lost disks, in two rounds. Writers committed unsigned, altered, replayed and foreign changes, and those of other appliances. |
| Reports | `applied` follows a hook that succeeded, and any trial. A failure has a cause. After a loss the agent keeps its file. | In those two rounds, 378 reports, and 350 claims of `rollouts show` and `fleet status`, against the hooks' own log. Three of the four rounds ended with a restore under the running agents. |
| Rollouts | A repeat commits nothing twice, nothing commits after an abort, and a revert gives each object its own contents. | Commands were killed 36 times. One abort of a prefix and one of everything each met two runs under way. Every head's number was compared, and a sample of contents. |

The checker was itself given falsified records: 25 kinds for calls, 7 for restores and 10 for agents. It caught each.

## What it found

- **A leader that is paused soon after another's pause is sometimes replaced late.** With 2 s between pauses of 3 s, 5 of 38 commits took 1.4 to 1.9 s, and the rest 0.3 to 0.8 s. With 8 s between them, all 20 took under 0.5 s. The cluster was idle, and the cause was not traced.
- With a quarter of a client's packets lost each way, the median command took 0.24 s. The slowest of 180 took 8 s.
- Four runs in waves stopped on a good change, in all rounds together. In the one that was traced, every node had just restarted, and no appliance had reported a failure. The manual warns of that.
- `RefreshLabels` panicked on a nil directory. That came from reading the changes since `80c26693`, and is fixed. None of those changes eased a test.
- The simulator's `checkBoots` is stricter since `a1d3aac7`. With the anchor's test of the boot taken out, it failed 7 times in 150 seeds.

Two rules of the check were wrong at first. One held that a write is closed as `resolved` only during an `Open`, but an `Open` that its caller has given up may arrive later. It now allows that, for the same name only. A second reader agreed.
The other falsified a `Lookup` that had been the first to see its verdict, which is then no lie.

On the same code, 3,000 new seeds of the simulator passed. With 20 new seeds for each story, one run failed, by a needless closure.

## What it did not check

- Latency, the brief's scale, separate machines, distant sites, wrong clocks and full disks
- `accept-loss`, salvages, restores from a bucket, `--old-cluster-is-off`, `--record-is-lost`, and forged backups
- Upgrades, renewals, disowned nodes, and the purge after a change of the root key
- Selectors, hotfixes, holds, the times of windows, agents that keep a single file, and going back for a cut link
- Operators' rights, the alerts, the gateway and the TypeScript client
