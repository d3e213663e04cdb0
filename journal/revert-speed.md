# Reverting a million objects

## The problem

The goal for a rollout, a revert or an audit of a million objects is 60 s in 500 MB. [On a busy machine](rollout-plan.md#on-more-cores) a revert took 86 s, and `rollout --from` 102 s.
A revert made four calls for each object: it closed the ID, which is a log entry, read the rollout's version, read the one before, and committed.

## What was tried

`go run ./rollouts -brief` in `benchmarks`, with contents of 1 KiB on tmpfs. The machine was busy, so only processor times compare, and those vary by a tenth. Each figure is one run.

| Step | Effect |
|---|---|
| A revert lists the heads first. It closes nothing on an object that is one version past the plan, since no run can commit there. One read brings both versions. | For 200,000 on 3 cores: 34 to 22 s. The command's processor time went from 37 to 26 s, and the servers' from 59 to 34 s. |
| `--from` reads a plain file without a goroutine for it | None that showed: 32 s before, and 33 s after. |
| Four pipelines in place of one, and four pages of the plan unpacked at once | For 300,000 with `--from`, the one pipeline's goroutine had been busy for 8.0 s, and unpacking had held everything up for 1.9 s. The wall times, 25 and 20 s, were within the noise. The two were not measured apart. |
| The heap grows by 40% between collections, in place of 50%, and a packed page keeps no spare room | A million with `--create`: 467 MB here before, and 431 MB on the quiet machine after. |
| A run in waves keeps only each object's name, version and hash, and shares equal readings of reports | For 200,000 absent agents: 406 to 335 MB, but 41 to 51 s of processor time. The servers' time, which the change does not touch, rose as much. |

The listing is only a hint: whatever the read does not prove takes the old way. A listing waits for every shard, so a revert gives it up after 2 s of silence. With contents over 16 KiB it takes the old way too, which does not fetch a shared file once for each object.

The worst lock that is left is the state directory's table of names, which is held for about 6 µs for each object that a pass visits. It was left alone.

The benchmark's figures for memory had a fault. Linux reports a child's peak as at least its parent's at the time of the exec, so with reports a revert of 100,000 seemed to take 636 MB. It now reads the command's own.

The first version of the shortcut [let an aborted revert commit](bugs/aborted-revert-commits.md).

## On a quiet machine

32 cores of an AMD EPYC ran the command, three nodes and three anchors, with their data on a disk.

| `-objects 1000000 -reports=false -brief` | Time | Its own CPU | The servers' CPU | Memory |
|---|--:|--:|--:|--:|
| `rollout --create --objects` | 24.9 s | 84 s | 84 s | 431 MB |
| `audit` | 16.3 s | 136 s | 172 s | 277 MB |
| `rollout --from` | 53.2 s | 252 s | 192 s | 408 MB |
| Its revert | 40.5 s | 253 s | 305 s | 408 MB |

That is one run, which took 282 s with its set-up and the deletion of its million files. A second was stopped at a limit of 330 s, and its output was lost. It had used 1,787 s of processor time by then, against 1,814 s for the whole of the first.
The code from before these steps was not run there, so the table does not say how much of the gain is the machine's.

With `-objects 60000 -brief`, `fleet status` took 2.0 and 1.7 s in 146 MB while all were online, and 2.6 and 2.4 s while all were behind. The agents shared 938 connections.
For a million, of which 60,000 were online, it took 67 s in 297 MB, on 3 busy cores that the servers shared.
A rollout in waves has not been run with a million agents.
