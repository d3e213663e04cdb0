# The checks before release 0.6

Each part had its own tests. Nobody had yet followed the changelog's checklist from end to end, with all of 0.5's programs running.
Everything here ran on three cores of a shared machine, whose load was at first over 150, so no time is a measurement.

## An upgrade from 0.5 under load

A production cluster of 0.5 (78c07d8e) had three nodes and three anchors, an archiver, and a rotation every 15 s.
Its load was ten clients of the Go library, the command, the gateway, the TypeScript client, and rollouts in waves to six agents, one after another. All were 0.5's, and each recorded its verdicts.

1. Every machine was upgraded by the manual, with two nodes killed on the way. All went back to 0.5, and were upgraded again.
2. `finish-upgrade` began a record in a bucket. A node was killed during it, or just after.
3. The old clients went on. Then they were upgraded, and one agent and five clients went back.
4. 0.5's backup, 0.5's archive, and the archive that both releases had extended were rehearsed with 0.6. One of 0.5's sources was then restored for real.

The harder runs added, while the releases were mixed: nodes of each release rolled back and wiped, total power cuts with `resume` by either release's command, and splits. Their topology had `auto_resume`. After the finish, a node got back its disk from before.

The checker reads every object's history. Each receipt must be there with its contents, each closure must still be one, no read may be stale, and each version must have been sent. Given the backup's cluster and the whole record, it does report losses.

| Commit of 0.6 | Run | Verdicts | Wrong | Calls that ended without one | Rollouts, all of which passed |
|---|---|--:|--:|--:|--:|
| 6f58867e | Plain | 33,863 | 0 | 0 | 22 |
| 64867d52 | Harder | 50,636 | 0 | 0 | 29 |
| 152375f3, the final code | Plain | 38,144 | 0 | 0 | 21 |
| 152375f3 | Harder | 50,608 | 0 | 0 | 27 |

In the last plain run the slowest call took 0.43 s. In the harder ones calls waited out each power cut, for up to 10 s.

The last run failed one check: an agent's hook had also run for earlier versions, four times. That was 0.5's agent, with `--confirm-within 6s`, and each time a power cut had fallen into its trial.
It went back, as it should, but its rollouts had already passed, since 0.5 says `applied` during a trial. It then rejected those versions for good. 0.6 changes both, so that is a reason to upgrade agents soon. No power cut in these runs met an upgraded agent.

Each restore had every verdict up to its time, and the real ones kept the revocations that came after their source.
Not tried: more than three nodes, systemd, a second admin's `ca.register/`, and a CA that is being replaced.

## The formats

The commit is the last that changed what the format holds.

| Format | Number | Commit |
|---|---|---|
| Feature level | 4 | c907f3d2 |
| A data directory | 1, which a node's marker writes as 401 | Openers 342684c1, a store's other rows 39530f03, growth 49313a69 |
| An anchor's records | 2, with one more field | 22cf17eb |
| The admins' record | 1 | 22cf17eb |
| The access log, with labels | 1, with more fields | 8ae7a86c |
| A token | `llt1_`, with more fields | 637dc479 |
| Disowned nodes, in lists and certificates | None | 383a9658 |
| A sealed ticket | None, since a refused one costs a handshake | 383a9658 |
| A saved ticket | 1, in its key's purpose | 72b81fb1 |
| A state directory | 1, with more kinds of record | 342684c1 |
| An agent's record | 3 | 78819fed |
| An agent's report | 1, with more fields | 5b2b7a99 |
| An envelope, and a bundle in it | 1 | 40a216f2 |
| A policy and an approval | 1 | 065e8ac6 |
| A plan, its runs and its waves | 2, with more fields | c907f3d2 |
| A backup | 5 | ac63d3cd, after the signature of 1609a86a |
| An archive | 2 | 2f6b447a |

[The fixtures](fixtures.md#what-release-06-added) hold them. They open ten days and twelve years on. With the clock 400 days back they fail, as 0.5's do, since a stored rollout's ID is then dated ahead.

## As a new user

- The command was installed from a checkout, from a built archive, and by `go install` from a git URL, and an example was built against that module. Each said 0.6.
- On the final code too, the README, the demo, the walk-through, and the deployment on five hosts' addresses with a bucket worked as written. The steps for systemd and Docker were not run.
- 0.5's examples build unchanged. Each flag that has gone says what to do in its place.
- The README's test command passed in a fresh clone of 80c26693, on two shared cores at idle priority. It took 59 minutes, and 67 minutes of processor time.
- Labels' tables, lists of names, trust files and approvers' files were rewritten in about 100 ways, as editors and spreadsheets save them, and 40 selectors were mistyped. None was misread.

One trap stays, since it is Kubernetes' meaning too: a mistyped exclusion, such as `site!=bre`, matches every name. `rollout --dry-run` shows that.

## Earlier bugs' scripts

The ten for this release's bugs hold, on the final code too. Of 192 for earlier bugs, on 80c26693, 178 held at once. The rest were traced, and none is a regression:

| Scripts | Why they did not hold |
|--:|---|
| 7 | They use what has gone (`auto_resume`, a metric, an `applied` before the trial's end), or need `mkfs.xfs`. |
| 2 | Their profiles lack `--rollouts`. With it they hold. |
| 3 | Their cores were overloaded. Alone they hold, one of them seven times in seven. |
| 1 | A fast clock at a restore: it ran out of time in its build. It then held, but only because the restore was refused for another reason. With `--old-cluster-is-off` it reaches its scene, and holds. |
| 1 | A late claim: it required one connection to an anchor, and the starting node now had two open. Corrected, it held three times in three. |
