# Measurements of operations

These runs were made when each feature was built, on the builds that are named. They show what the operations cost then.
[docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md) have the current figures.

## Latency while a cluster is resized

`benchmarks/resize.sh add` (or `none`, `split`, `remove`, `remove-dead`) offers 20,000 commits/s for 15 s, starts the change, and measures the next 10 s.
These are single runs of `0c22f6b`. Servers and load shared 14 cores of an AMD EPYC VM with other jobs, and the data was in memory (tmpfs), so syncs cost next to nothing.

| Change | Took | p50 | p99 | Slowest |
|---|--:|--:|--:|--:|
| None | | 2.3 ms | 13 ms | 32 ms |
| A fourth node is added | 7.8 s | 1.9 ms | 12 ms | 33 ms |
| One of three shards is split | 2.3 s | 1.7 ms | 10 ms | 38 ms |
| One of four nodes is removed | 5.3 s | 2.0 ms | 11 ms | 28 ms |
| It is killed, and then removed | 5.9 s | 1.6 ms | 15 ms | 365 ms, during the election |

That was the only round in which the other jobs left room. In the two before it, p99 was 91 and 218 ms with no change at all, and 37 to 1,537 ms with one.
No answer was wrong or unknown in any run.

## A drill with both retentions

A [drill](../docs/internals/drills.md) of 30 minutes, on build `0e58cfd`: 60,000 appliances made 25,000 calls a second, while history was kept for 15 minutes and contents for 10 s.
One call in 20 sealed an old change again on the current head, so that only its record or the floor kept it from committing twice. The [checker](../docs/internals/testing.md) judged every answer.

It had four nodes of 8 cores, three one-core anchors, and ten load machines of 4 cores, all [virtual](../docs/scale.md). Each node held three quarters of the records.

```sh
benchmarks/scale/drill.sh prepare drill hosts 60000 25000
echo 10s:retain:15m 30s:measure 910s:measure 1640s:cut 1760s:heal 1770s:measure 1810s:end > drill/steps
# Give the fleet's "play" the flag --patience 15m, for the audit.
```

| | |
|---|--:|
| Commits | 42,442,105 |
| Still kept, and read back at the end | 20,863,766 |
| Replays that got their receipt; were too old; ended with neither | 1,894,844; 307,549; 1 |
| Second commits, or other wrong answers | **0** |
| A node's stores, once they had levelled off; its log; its memory | 3.3 to 3.5 GiB; 0.4 to 0.7 GiB; 1.2 GiB |
| p50 and p99 before collection began | 18 ms, 79 ms |
| With collection | 22 ms, 94 ms |
| 12,000 appliances are cut off in doubt for 2 minutes: p99 of their verdicts after the heal | 9.5 s |
| Everyone else meanwhile: p99, and the worst | 63 ms, 148 ms |

These latencies miss 50 ms. The anchors' cores were full, and the load machines were short too:

- Calls of up to 4.6 s came from one load machine at a time, while the others used the same nodes undisturbed. Each kept 6,000 state directories on one disk.
  On the six that never stalled, p99 was 49 to 56 ms before collection and 59 to 65 ms with it. Up to the storm, no commit took a node over 0.5 s.
- The 12,000 reconnected from two machines, 1,500 to a core. [The drill on 1,000 machines](first-release-at-scale.md#1000-machines) has the storm with fewer.

`ledgerlock-faults run collection` runs the same on one machine, with a retention of a third of the run.

## Enrolling, renewing and revoking

On 14 cores of an AMD EPYC VM that other work kept busy, with all files on tmpfs. The load was `bench --rate 5000 --objects 5000 --connections 64`
on three nodes, for 10 to 25 s. Alone, its p99 was 17 and 23 ms in two runs. No commit was closed or unknown in any run.

| Command | Time | p99 of the load |
|---|--:|--:|
| `enroll --list`, 60,000 names, four runs | 2.7 to 3.6 s | |
| `renew`, 60,000 profiles | 4.7 s | |
| `revoke --list`, 60,000 names | 1.8 s | 20 ms |
| `revoke`, ten single names after those | 0.17 to 0.39 s | 23 ms |
| `keys root use`, on a new cluster | 18 s, waiting for checkpoints | 15 ms |

## Rollouts and audits

Three nodes, three anchors and the command ran on one AMD EPYC VM, which other work shared. Contents are 1 KiB.
Each time is the whole command, from an empty state directory.

`go -C benchmarks run ./rollouts` gave these in two runs, on 12 cores and one real disk, with 60,000 objects:

| Command | Input | Time |
|---|---|--:|
| `rollout` | One file, creating the objects | 2.6 to 3.0 s |
| | `--from` | 3.7 s |
| | `--from`, beside 60,000 reports | 4.8 to 5.1 s |
| | A first wave of 600, beside them | 1.8 to 1.9 s |
| `rollouts show` | After `--from`, reading all of the reports | 3.8 to 4.2 s |
| `rollouts abort` | After that first wave | 1.7 to 1.8 s |
| `rollouts revert` | After `--from` | 5.5 to 5.8 s |

These ran on 14 cores at a load average of about 20, with all files on tmpfs, on the build that introduced the audit. A range is three runs, and the rest are one:

| Command | Input | Time | Peak memory |
|---|---|--:|--:|
| `audit` | 60,000 objects, 240,000 versions | 1.9 to 2.0 s | 148 MB |
| | The same, `--skip-contents` | 1.4 s | 136 MB |
| | 1 object, 56,000 versions, about 80 rotations | 1.8 s | 29 MB |
| `audit --export` | 57,000 versions | 2.8 s | 30 MB |
| `verify` | That file, 108 MB | 3.0 s | 27 MB |

Beside an audit of 1,000 long chains, on a crowded machine, the slowest `get` took 0.14 to 0.20 s.
After a rollout or an audit of 60,000 objects, each later command took 0.1 to 0.2 s to read the proofs in the state directory.

To repeat the audits, make the objects with `seq -f 'site/%05g/config' 0 59999 > names` and `rollout --objects names --create`.

## The agent's memory

After 200 versions its peak resident memory was under 25 MB, with 1 KiB contents and with 1 MiB, and under 23 MB for a static build.
The command is `benchmarks/agent-memory.sh`, on Linux on amd64.

## The container image

No container runtime was at hand, so `docker build` and `docker run` have not been run. Buildah 1.28 has built the Dockerfile's last stage, and `packaging/check.sh` compiles
the command from only the files that the first stage gets. The binary has served a commit as user 65532 in an otherwise empty root.
