# CI in lanes, with every broken rule

## The problem

`.ci/run` took 25 to 34 minutes on 32 cores, and `.ci/long` had never passed whole. No run's step times had been kept, so we have none from before.
[The earlier layout](quick-ci.md) had five stages that took turns, and tests of real processes leave most cores idle.

What CI ran also depended on more than the code. It broke an eighth of the 1,217 rules, and gave the race detector an eighth of the scenarios. The number of commits to the changelog picked the eighths, so writing the changelog last picked tests that nobody had run.

Every figure below is from one run on a machine whose other cores were all busy, with a load of 60 to 400. They overstate a quiet machine's times, by how much we don't know.

## Compiling the rules once

A rule cost about 21 processor seconds, nearly all of it compiling, so all of them took about 370 processor minutes.

| Option | |
|---|---|
| Put the broken body in a branch of the function | `:=` in a nested block declares a new variable where the original reuses a result, and labels would be declared twice. |
| Put it in a closure | A parameter such as `host host.Host` hides the package that the closure's own signature needs. |
| **Append a copy of the function, and call it from a first statement** | Chosen. Parameters without names get some. A function that calls `recover` itself keeps a build of its own, as do rules that change more than a body. |

A line directive puts the rule's id into the compiler's errors, so one rule that does not build is reported and left out. A rule's id is a hash of its text, so Go's cache keeps the packages whose rules are unchanged.

The first run caught all 1,217 rules in 15 minutes, with 104 processor minutes. That includes the builds, a run of each test with no rule broken, and two runs of each test on the real clock.

| Tests | Rules | Processor seconds, with a rule broken |
|---|--:|--:|
| Scenarios | 540 | 487, of which one rule took 103 |
| `e2e` | 94 | 2,183 |
| The agent | 30 | 493, nearly all in four rules |
| All others | 553 | about 200 |

So all rules fit, and `.ci/long` has none. Three things were still wasteful:

- Each `e2e` process took a lock, and had `go build` check the command. A variable now names one build for all.
- The slow scenario checked its bound after a simulated hour. It now checks every minute, and its rule takes 5 s.
- About ten rules are caught only when a test gives up waiting, after 90 s, since they break something that must happen. Those waits polled every 20 ms by starting a command, and now poll less often as they grow.

**A starved test must not count as a catch.** We considered measuring the scheduler's delay, but a sleeping probe is woken at once however busy the cores are, and any threshold would be a guess.
A simulated test reads no real clock, so one failure is proof. Any other must fail in two runs of three, and pass with no rule broken. Our first form made those runs in turn, and one rule then took 368 s. They now run side by side.

The second run came after those changes, amid many changes of the product. It had 1,310 rules, and took 878 s and 61 processor minutes, with four cores for the tests on the real clock. No test failed by being starved.
It found 15 rules that were no longer caught, nearly all because of recent changes. The rotating eighth would have shown about two.

## Lanes

| Work | Cores | Measured |
|---|--:|---|
| `e2e` under the race detector | 8 | Over 24 minutes and 153 processor minutes, 11 at a time. One test took 708 s. |
| `e2e`, the first 265 tests | 8, shared with the next row | 2,566 s as the sum of the tests, 8 at a time |
| Fault scenarios | The same 8 | 669 s as the sum of the tests, 2 at a time |
| The same under the race detector | 6 | 630 s and 52 processor minutes, 3 at a time |
| Scenarios | 6 processes | 2,690 s as the sum of the tests |
| 2,000 seeds | 6 processes | 1,224 s and 58 processor minutes |
| The stories | 6 processes | 89 s and 5 processor minutes |

We had expected 40 processor minutes for the first row, from a sample of quick tests. A profile was flat: a third is the kernel's, and the rest mostly the detector's own.
On four tests, `GOGC=400` saved 8% and `GOMAXPROCS=2` 15%, but both would change the servers under test. A higher `clear_shadow_mmap_threshold` saved nothing.

So the limit is processor time, and no core may idle. A fixed set of cores for the simulator would leave the real processes too few, and theirs half idle.
The lanes of real processes therefore divide all the cores among them, in proportion to their cost. The simulator, the linters and the builds that nothing waits for run everywhere under `SCHED_IDLE`, which yields at once to any other task.

With many clusters on one loop device, 200 tasks waited in its queue while cores idled. Each lane now has its own.
The go command starts parallel tests in no useful order, so the eight slowest under the race detector have a step of their own, which begins first.

By these figures each lane takes about 16 minutes, which would miss the goal of 15.

## The first whole runs

Beside other work that took half the cores, four tests under the race detector and one fault scenario ran out of time. So each cluster now gets more of its lane.
Then one run on a quiet machine of 32 cores, with the libraries in Go's cache, gave these times. Two of its steps failed, each in one test.

| Step | Ended after, s | Processor time, s |
|---|--:|--:|
| `e2e` | 559 | 2,692 |
| `e2e_race_slowest` | 794 | 2,938 |
| `broken_rules` | 915 | 3,488 |
| `faults`, and then `faults_race` | 990 | 3,253 |
| `scenarios` | 1,012 | 1,635 |
| `e2e_race` | 1,041 | 6,516 |
| `packages`, and then `packages_race` | 1,043 | 2,253 |
| `seeds` | 1,101 | 2,828 |
| `stories` | 1,238 | 1,075 |
| `typescript`, the last of its lane | 1,242 | 210 |

`simulated_race` took over 23 minutes. It ended with one random test of waves, of six minutes, which `-short` now leaves out.
The other steps add up to 523 processor minutes, and 15 minutes of 32 cores are 480. **So the goal is missed, and no schedule can meet it.** The work must shrink: the race detector's runs of real processes are nearly 40% of it.

The race detector gets the first scenario of each file, which is about 200 where the eighth had 112. Adding a test at the end of a file changes nothing.

## Luck

`TestSeeds` required about 50 rare events, and every change of the code gives all seeds other runs. We meant to script each event, and counted first: the rarest was in 15 of 400 seeds.
So 1,600 seeds miss none by chance, and the 400 of a small machine about once in a million runs. The risk is an event that a change has made rare. The run now goes on until it has reached them all, for up to 4,000 more seeds.

The larger risk is that new runs find real bugs. Of the first 400 seeds on changed code, one showed that a very short history retention kept a shard from restating its objects.
A scenario that passes on 29 seeds of 30, as `TestCallersSoonStopSeeingASlowNode` did with lost packets, fails in the same way after an unrelated change.

We injected no clock into the tests of real processes. Of the 62 lines in `e2e` that name 6 s or less, most wait for a time-out that must happen, and none is among the slow tests, which are slow by their work.
About a dozen still give a certificate 1 to 4 s, and a starved machine can fail those.
