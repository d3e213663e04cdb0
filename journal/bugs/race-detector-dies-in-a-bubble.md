# The race detector now and then ended a test that uses a fake clock

Status: fixed

**Found by** CI, in `packages_race`.

**How it showed.** The agent's tests ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, and no test had failed.

**Cause.** It is a bug of Go's runtime, golang/go#78156, and the product has no part in it. All the timers of a `testing/synctest` bubble share one context in the race detector.
A goroutine that receives from an expired timer fires it on its own thread (`maybeRunChan`), so two threads can use that context at once.
Eight goroutines that receive from `time.After(0)` in a bubble crashed 10 runs of 10 with four processors, four of them at that very line, and none of 10 with one.

**Fix.** `bubble.Test` holds the process to one processor while a bubble is open, if the race detector is on. A timer fires on the system stack, where it can't be preempted.
The linter refuses any other import of `testing/synctest`. The agent's long tests give each story a process of its own, so they still use many cores.

**Test.** `bubble.TestManyGoroutinesFireTheirTimersAtOnce`, with `-race`.

**Cost.** None for the product.
