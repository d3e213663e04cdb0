# What held up a large rollout

## The problem

[An approved `rollout --from`](approvals.md#what-it-costs) of a million objects took 74.7 s, against a goal of 60. And [waves](labels.md#figures) took about 750 µs of the command's processor time for each object, where [an earlier run](large-waves.md) had 150 to 180.

## Waves have not become dearer since 0.5

We had taken that for a regression after the release. Both builds ran `go run ./rollouts -objects 40000 -waves 1%,10%,100%` once, each with its own servers, on eight cores of one busy machine.

| The command's processor time | 0.5 | Now |
|---|--:|--:|
| `rollout`, creating | 5.3 s | 4.7 s |
| `fleet status` | 15.8 s | 14.9 s |
| `rollout` in waves | 40.3 s | 36.5 s |

The earlier run was on two cores, with a build from before the gate. That looks the ID up on every object of the plan before the first wave and at the end of each, which was 16% of the profile.
Reading reports and markers was about a quarter, and the collector another. Signatures, which we had suspected, were 3.5%. How much of the gap comes from the number of cores was not measured.

## The looks for an abort

After every 1,024 commits, a run starts no more until it has [looked for an abort](../docs/internals/fleet.md#how-an-abort-stops-a-run). That came after the figures of 0.4, and had two costs:

- A look made three round trips in turn: for the plan's root, its mark, and the marks of its parts.
- A commit that waited for a look polled every 2 ms. A revert has 2,048 such goroutines, and their timers were a quarter of its profile.

The three now go side by side, and the end of a look wakes those who wait. A run asks the same questions, and keeps the same bounds. The two changes were not timed apart.

These are for `go run ./rollouts -reports=false -brief -objects 80000`, with the builds in turn on 32 quiet cores. The host took 9 core-seconds from the first run after the change, and at most 2 from each other.

| Seconds | Before | After |
|---|--:|--:|
| `rollout`, creating | 3.7, 3.4, 3.6 | 3.1, 2.9, 2.8 |
| `rollout --from` | 5.8, 5.3, 5.3 | 4.9, 5.2, 4.8 |
| `rollouts revert` | 10.3, 9.0, 8.4 | 4.9, 4.7, 4.5 |
| The revert's processor time | 50, 48, 47 | 33, 34, 31 |
| `audit`, which makes no look | 2.2, 2.1, 1.9 | 1.9, 2.0, 1.8 |

Beginning one look before the 1,024 have run out seemed useless. The next allowance has to count from that look's start, so it allows 512 commits for each look's time, where waiting allows 1,024 for that and the time to send them. [Several at once](#looks-that-overlap) do gain.

## A wrong guess: the lock on the heads

On a busy machine, 67 to 75% of the waiting for locks in `rollout --from` and `fleet status` was for the one that finds an object's heads. We divided it into 32, spared a refresh its second lock, and packed a plan's pages four at a time.
On 32 quiet cores that gained about as much as the noise, so it was left out, as [a patch](looks-for-an-abort.patch). With 2,048 goroutines, such a profile shows where they queue, and the queue moved to the next lock.

| Seconds | Without it | With it |
|---|--:|--:|
| `rollout --from` of 150,000 | 9.7, 9.3, 9.3 | 8.1, 8.8, 9.7 |
| `fleet status` of 60,000 | 3.8, 3.7, 3.6 | 3.3, 3.9, 3.5 |
| Three waves of 60,000 | 14.6, 13.7, 14.0 | 12.3, 13.9, 12.8 |

Neither column has the quicker looks.

## A million objects

**The goal was still missed.** Each column is one run with the quicker looks, on 32 cores with three nodes.

| `-objects 1000000 -brief` | With `-approved -kinds 1000` | With `-reports=false` |
|---|--:|--:|
| `rollout`, creating | 28.9 s, **528 MB** | 30.8 s, **536 MB** |
| `audit` | | 18.7 s, 302 MB |
| `rollout --from` | **75.2 s**, 447 MB | **61.7 s**, 449 MB |
| `rollouts revert` | | **91.9 s**, 455 MB |
| Core-seconds that the host took | 9 | 1,171, at times that are not known |

So the looks were not what bounds an approved `--from`, which took 74.7 s before. The second column's host was starved, so its times are upper bounds. At the rate of 80,000 objects, a revert would take 56 to 61 s.
Before the change, creating took 36.2 s in 474 MB in one run, and 550 MB in [another](fleet-alerts.md#figures). Whether the quicker commits add to its memory is not known. Waves were not run at this size.

## Looks that overlap

| Change | What it gained |
|---|---|
| A look begins after every 256 commits, up to four at once, and allows 1,024 from its own start. So no more commits can follow a mark than before. | See below. |
| A plan's next pages are unpacked while the last is in use, and a batch of `--from` is packed during the next one's calls. | Not timed by itself. Decoding was 4 to 6% of the profile, with no call under way. |
| A run with a list keeps 16 bytes for each object, or 48 with digests, in place of 96. | Creating peaks at 384 to 415 MB, in three runs, where it took 528 to 550. |

These are for 100,000 objects on 32 cores and tmpfs, in a build that took its settings from the environment. The two kinds ran in turn. The host took 4 core-seconds from the first pair.

| Seconds | Waiting for each look | Overlapping looks | No look by count, which is unsafe |
|---|--:|--:|--:|
| `rollout --from` | 5.7, 4.8, 4.5 | 5.6, 4.0, 3.9 | 4.0 |
| Of that, the commits | 3.2, 2.5, 2.4 | 3.0, 1.8, 1.8 | 1.8 |
| `rollouts revert` | 5.7, 5.0, 5.0 | 5.6, 4.8, 4.5 | 4.8 |

So the looks now cost nothing that shows. Two more settings ran once each, and were dropped. Sixteen goroutines to seal took 4.8 and 5.3 s. Letting the heap grow by 100% took 3.7 and 4.5 s, and 95 MB more.

With a million objects, each column is one run. The first had that build, at the final settings.

| `-objects 1000000 -brief` | With `-reports=false` | With `-approved -kinds 1000` |
|---|--:|--:|
| `rollout`, creating | 22.7 s, 412 MB | 27.7 s, 415 MB |
| `audit` | 14.3 s, 304 MB | |
| `approve new`, `sign` and `pack` | | 51.1, 27.8 and 19.5 s, up to 353 MB |
| `rollout --from` | 41.1 s, 458 MB, of which planning was 16.7 s | Not known: the whole run was ended at 225 s. |
| `rollouts revert` | 40.4 s, 445 MB | |
| Core-seconds that the host took | 2 | 12 |

The first column meets the goal. Much of its gain is a better host than that of the earlier table: the audit, which has not changed, took a quarter less too.

## What stands in the way

- **`--from` still reads a receipt for each object,** to find unchanged ones and hotfixes. That was 22% of the command's profile. A listing has no author, digest or proof, so doing without needs a new call on the nodes.
- **Three waves make about eight calls for each object:** a commit, four look-ups, and three to read a report, its marker and the object's secret. At the rate of 60,000 above, a million would take about four minutes. The look-ups find other runs' commits and losses, so none was dropped. One call for many objects would keep those checks. Going by a listing instead, wherever no shard has had a loss, would spare three of the eight, but still miss the goal, so it was not built.
