# CI that takes minutes

## The problem

`.ci/run` took 33 to 39 minutes, and the README's test command 9. The 578 scenarios ran on one core, because each seeds `crypto/rand` for its
whole process. The steps ran one after another, and the linter came ninth of eleven. Each run broke an eighth of the rules, whatever had changed.

## Whole runs

Each figure is one run on 32 quiet cores, with an empty build cache.

| Layout | `go test -short ./...` | `.ci/run` |
|---|--:|--:|
| 1. Lint and all builds first. Then the tests, and after them the race detector, beside the other steps. Rules for 3 minutes. | 136 s | 726 s, with 261 processor minutes |
| 2. Fixtures side by side, and fewer tests in `-short`. Only lint and the tests' builds come first. | 124 s, of which about 41 s were compiling | The first stage fell from 164 s to 92 s. A lint error ended the run. |
| 3. Still fewer tests in `-short`. The tests run beside their run with the race detector. | Stopped after 200 s, with `e2e` unfinished. Every other package took at most 55 s. | Stopped after 660 s |

The product was being changed during runs 2 and 3, and some tests failed even alone. So run 3 is a poor measure. But tests that take 2 s alone took 22 to 59 s in it,
and the packaging got so little time that it took 550 s. We had guessed that two suites would fit, since their servers are mostly idle. They now take turns again, as in run 1, where no test failed for want of time.

That layout took 580 s beside other work, but a panic cut its `e2e` short under the race detector, and two fault scenarios starved there. So those scenarios now get a turn of their own.
With that, and with feature level 2's tests, one run on 32 quiet cores took **839 s, which misses the goal of 12 minutes**: 64 s to lint and build, 220 s for the tests, and 555 s under the race detector, of which `e2e` took 428 and the scenarios 114.
That run failed in `TestAnAnsweredRequestIsPoisoned`, which looked at a buffer just before the loop overwrote it. The third release's test has the same race. It now waits for the loop's next call.
With a warm build cache the next run took 609 s. It got through 81 broken rules, where the cold one had 44, and one survived: its test sometimes killed the node that held the connection which it meant to watch.
That test now connects after the kill, and the step takes at most 64 rules, so that a quicker machine does not judge a commit by more of them.
At `0f70f0b8` one run with an empty build cache took **680 s**, with `e2e` at 277 s under the race detector. Three changes had come since, which we did not time apart:
the previous release is compiled once and not by each test at once, a buffer is poisoned in a few copies, and the anchors' middle search has moved to `.ci/long`.
No run on two cores has been seen to its end.

## What each change gained

| Change | Before | After |
|---|--:|--:|
| A process for each simulated test, on a busy machine: the scenarios | 891 s, as the sum of the tests | 65 s |
| The same for `sim` | 605 s | 122 s |
| A network namespace for each fixture, on a busy machine: three fixtures and a new one | 54 s | 34 s |
| Broken rules by what has changed | 88 rules, chosen blindly | The changed ones. 93 rules took 214 s in run 1. |

A test process starts in 13 ms, so each test gets its own. That needs no table of times to balance shares, and a test that dies takes no other with it.

The simulated tests and the compilers run under `nice`, the latter through `-toolexec`, which leaves the build cache valid.

The base for changed rules is a recorded commit, `.ci/long-passed`. A branch's merge base is empty in a fresh clone of main, and the parent commit would miss most of a submission.

Page faults take much of the time: 16 of 44 processor minutes in `-short` are the kernel's. `GOGC` from 100 to 400 and `madvdontneed=0` helped some of four scenarios and hurt others, so neither changed.

## Tests that age

A fixture that is older than its rotation period rotates 2 s after its start, and `TestFixtures` raced that. It now reads from the status whether the cluster has rotated since its launch,
and requires exactly the stored generation or exactly the next. It checks again later, and a new fixture must not rotate at all.

To find others, we compiled the tests with `time.Now` twelve years ahead, through `go test -overlay`. That is past the ten years of a certificate.
The fixtures passed, and so did the short tests of every package but `e2e`, `faults` and the simulator's two, which were not run. The TypeScript client reads no clock.

## Tests that are strict again

| Test | What is back |
|---|---|
| The load in `e2e` | A closure is excused by its own call's time. The call before it adds only the measured stalls of the test's process, and no longer its whole length. |
| Twelve checks of `status` | Each asks once. |
| The quota's growth | Three nodes, and a second commit that must fit. It tries again only if the shard's term has changed. |
| `TestNobodyGivesWayWhenAllAreSlow` | 40 commits in every run. Of seeds 1 to 33, seed 9 made 38, until [the product was changed](bugs/all-slow-test-counts-noise.md). |

`TestTwoFlippedBitsStopNoShardOnDisksThatAreOverHalfFull` shows [that bug's case](bugs/flipped-bit-on-half-full-disk.md). Its first form passed with the rule broken, since a copy's tables took no space on the simulated disk.

## Compiling is most of the waiting

These figures are from a busy machine, and each is one run.

| Trial | Result |
|---|---|
| The previous release is built once for all tests, from a cache that the first stage fills | Twelve tests had each held a place while it compiled at a low priority, and then linked it again. On three cores the first two took 180 and 200 s. `-short` no longer builds it. |
| That build as a test, after the tests' own build | It added 14 and 32 s to the first stage. It is now a step that starts with the others. |
| The build for the race detector beside the tests, and not before them | We had guessed that it would hide there. It took 313 s beside the simulated tests, and the tests took 251. It is back in the first stage. |
| `GOGC=400` and `GOMAXPROCS=2` for the compiler, on a cold build of the command | 317 processor seconds became 307 with either, and 290 with both. CI does without. |
| The same with one thread, and no optimizer for the scenarios' package, on one broken rule | 50 processor seconds became 29. That package alone fell from 18 to 5. |
| No optimizer in the builds for other systems, and one parse of the agent's report for each change | Kept, and not timed by themselves. The parses had been 13% of the agent's test of power cuts. |

## Three cores

The tests with real processes pass on three cores. Under the race detector `e2e` took 28 minutes there, and found two things.
The upgrade test stopped a node that was already exiting with an error, and now waits for that exit.
`TestATopologyGrowsAcrossZones` failed three times of three beside other tests, waiting for every node to lead. We blamed the load, and small machines now run one package at a time under the race detector.
That guess was wrong. The node that led nothing was always the sixth, and [the product had given it one thread](many-nodes.md#wrong-guesses-and-what-is-left).

With the steps side by side, `e2e` passed in 19 minutes, but a simulated test got only 101 processor seconds in 16 minutes. At that pace its package could time out, so small machines now run those steps in turn too.

## What the long checks cost

Each figure is one run on a busy machine. In turn, the steps would leave most cores idle behind their longest tests, so they run side by side, with shares that follow these costs.

| Step | Processor minutes |
|---|--:|
| Every broken rule, estimated from 25 that took 21 s each, without the baseline | 370 |
| 10,000 seeds, estimated from 100 | 155 |
| The simulated tests under the race detector, which found nothing. The longest took 6 minutes. | 105 |
| The fixtures twelve years on, most of it compiling | 11 |
| The agent with every cut, on tmpfs. On a disk we stopped it unfinished after as long. | 10 |

One scenario took 23 GB under the race detector. With `GOGC=50` in place of 400 it took 12.
Each broken rule used to leave what it compiled in Go's cache. With `-cache` it gets hard links to a warm cache, and its directory is deleted afterwards. That cache was 917 MB both before and after 27 rules.
The first run of the new fixtures twelve years on failed: opening one renews a profile, which by then moves its expiry in the register. A saved answer's expiry may now move forward.

## The first run of every broken rule

Of about 1,050 rules, 18 survived, and one no longer compiled. None of those showed a fault in the product.

| Why it survived | Examples | What changed |
|---|---|---|
| The substitution still matched, but the code had moved on | Reads no longer pass the line that was broken. Old keys are in pages. | A new substitution |
| A later mechanism gave the scenario another way to its end | Early searches, a takeover by followers, a map that is passed on | A scenario that shuts that way, or a unit test |

The command also counted a test that could not build `ledgerlock` as a catch. It now compiles the broken package first, and prints the check that failed.
