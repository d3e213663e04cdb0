# The simulator gave one task to two goroutines after a kill

Status: fixed

## Who found it

The simulator, seeds 9023 and 9060.

## How it showed

The run spun for ever at one instant, while it unwound a killed process. The spinning task belonged to a process that was alive, and was in `transport.Watch`, which we wrongly suspected first.

## Cause

A killed process's tasks are unwound from the newest. If one's deferred call woke an older one, as leaving a semaphore does, that one was queued to run, and was then unwound too.
It ran again after its end, and so entered the list of spare tasks twice. Two later goroutines shared it: the first never ran, and its process could never be unwound. The product has no part in this.

## Fix

Nothing wakes a task of a dead process (`internal/testing/sim/machine/task.go`).

## Test

`machine.TestATaskThatIsWokenAsItsProcessDiesIsReusedOnlyOnce`.

## Cost

None.
