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

The listing is only a hint: whatever the read does not prove takes the old way. A listing waits for every shard, so a revert gives it up after 2 s of silence. With contents over 16 KiB it takes the old way too, which does not fetch a shared file once for each object.

The worst lock that is left is the state directory's table of names, which is held for about 6 µs for each object that a pass visits. It was left alone.

The benchmark's figures for memory had a fault. Linux reports a child's peak as at least its parent's at the time of the exec, so with reports a revert of 100,000 seemed to take 636 MB. It now reads the command's own.
