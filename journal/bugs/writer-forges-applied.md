# Any writer of the prefix could forge an appliance's `applied`

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The pipeline's profile ran an agent with the report of a canary that the change had taken down, and the wave passed.

## Cause

The latest author of a marker owned its report.

## Fix

Before its first commit, a run records each marker's version. Its author owns the report for that rollout, and an agent that is added later vouches for nothing.
The first fix kept an unfinished rollout's owners for later IDs too, so a replaced canary stopped them all. Each ID now has its own.

## Test

`scenario.TestANewIDTakesTheApplianceThatHasReplacedACanary`, `scenario.TestAWriterThatTakesAReportOverPassesNoWave`

## Cost

About 13 more bytes for each agent in a rollout in waves. An appliance that gets another name during a rollout vouches only under a new ID.
[Taking a report over before the rollout](report-taken-over-before-first-run.md) was fixed later. A writer can still delete one, or write the records of the waves by hand. It can also commit to the objects itself.
