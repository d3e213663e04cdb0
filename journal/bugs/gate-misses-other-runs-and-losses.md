# A run in waves went on past another run's failures, and past a loss

Status: fixed

## Who found it

Independent testing of the waves, and a review of the design.

## How it showed

Two runs of one plan each took half of the fleet. The second stopped at its failed canaries, and the first committed all of its objects. A run also went on after a loss at which a new run stopped.

## Cause

A run looked for other runs' commits, and for objects without a verdict that can be had, only at its start.

## Fix

One function without I/O, `gate.decide`, now makes every decision. It lets a run go on only after a count that has just looked the ID up on every object of the plan.

## Test

`scenario.TestARunCountsTheFailuresOfOneThatBeganAfterIt`, `scenario.TestARunningRolloutStopsAtALossAsARerunDoes`

## Cost

One look-up for each object of the plan before the first wave and after each, and one more with `--watch`. Each wave stores one more record.
With the [check of each marker](follower-reports-for-an-appliance.md), three waves over 20,000 agents took 11.6 s in each of two runs, and 5.7 s in one with the command of release 0.4. That was on four cores of a busy machine, and the processor time doubled too.
