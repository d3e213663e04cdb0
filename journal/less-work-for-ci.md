# Less work for CI

## The problem

[`.ci/run`](ci-in-lanes.md) had grown from 19 minutes to 32 on 32 cores. Its steps added up to about 50,000 processor seconds, which are 26 minutes of those cores. So no schedule alone could bring it under 25.

| Step | Processor seconds | Ended after, s |
|---|--:|--:|
| `e2e_race` and `e2e_race_slowest` | 15,944 | 1,438 |
| `broken_rules` | 5,701 | 1,403 |
| `faults_race` | 4,332 | 1,401 |
| `simulated_race` | 4,213 | 1,874 |
| `seeds`, `scenarios` and `stories` | 6,887 | 1,770 |
| `typescript`, the last of six steps in its lane | 198 | 1,918 |

## Where the time went

These are profiles of samples, on a busy machine.

| Sample | Kernel | Race detector | Go's runtime | All other code | The largest part of that |
|---|--:|--:|--:|--:|---|
| Six tests of `e2e` under the detector | 31% | 39% | 16% | 15% | A quarter is curve and lattice arithmetic, whose tiny functions call the detector for every limb. |
| Three of its slowest, without that arithmetic | 32% | 38% | 16% | 14% | Flat |
| Scenarios under the detector | 8% | 59% | 12% | 20% | A tenth is the world's search for ended contexts. |
| 15 seeds | 10% | | 36% | 54% | That search, and the checker's decoding of anchors' files, which is 7% of the whole |

An idle cluster of six processes takes 0.3 cores, and about 0.5 under the detector. So a test costs more the longer it waits, and a crowded lane makes its own work.

## What each change gained

| Change | Before | After |
|---|--:|--:|
| The detector leaves out the standard library's arithmetic and `regexp/syntax`. Six tests, side by side on the same busy cores. | 119 processor s | 91 |
| The disks are trimmed every 3 s, and not at each deletion. One story of the agent's power cuts, twice. | 11.5 and 12.4 s, with 5.4 and 5.7 processor s | 4.9 and 5.8 s, with 3.2 and 3.5 |
| The world looks at each context once, and at the tasks only if one has ended. Eleven scenarios, once. | 16.7 processor s | 15.8 |
| That, and an anchor's file is decoded only when it has changed. Seeds 3 to 5, once, with the same traces. | 5.9 processor s | 5.5 |
| Six more broken rules share the one build. | 13 builds of their own | 7 |

With the first two changes, 18 tests of `e2e` under the detector ran on 12 cores of a machine that did nothing else, in turn with the earlier commit. Its host got busy after the third run.

| Run | Before: processor s | Its cores waited for the host, s | After: processor s | Waited, s |
|---|--:|--:|--:|--:|
| 1 | 139 | 1 | 102 | 0 |
| 2 | 131 | 0 | 128 | 44 |
| 3 | 183 | 102 | 144 | 119 |

So a busy host moves these figures by as much as the changes do.

The schedule has changed too, which we did not time. The race detector's lane gives two cores to the lane that ended last, whose last three steps now run beside the packages.
Idle time is shared by process, so the seeds, which divide evenly, had slowed the single tests that take minutes. They now start after the scenarios, on every core.
Of the 217 scenarios that the detector gets, two took 22 and 18 processor seconds without it, where the mean is 1.5, and both started late. The twelve longest now start first.

## What we left

| Option | Why not |
|---|---|
| A timer slack of 1 ms, for fewer wake-ups of Go's monitor thread | An idle cluster took a tenth less, which was within the noise, and the agent's test took no less. It would also change the servers' timing. |
| `SCHED_BATCH` | An idle cluster took no less. |
| Leaving `crypto/tls`, Pebble, protobuf or the hashes out of the detector | Our own misuse of a connection, an iterator or a buffer shows only inside those. |
| Polling less often in `eventually` | Commands are 14% of the first sample, but a test could miss a state that passes. |
| Less patience for the dozen rules that are caught by a wait of 90 s | A starved test could pass for a catch. |

The goal of 15 minutes is 29,000 processor seconds. We estimate that these changes leave about 41,000. What stands in the way is the run of every real-process test under the detector, and what idle servers cost there.
