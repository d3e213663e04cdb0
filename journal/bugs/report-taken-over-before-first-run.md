# A writer that takes a report over before a rollout's first run can forge `applied`

Status: open

## Who found it

The work on [writer-forges-applied](writer-forges-applied.md), of which this case remains. It was shown in the simulator.

## How it showed

After the plan was stored, a writer of the prefix wrote the canary's marker. The change cut the canary off, the writer reported `applied` for it, and the next wave got the change.

## Cause

The latest author of a marker owns its report until the first run in waves records the owners.

## Fix

None yet. Give write access to the prefix only to those whom you trust with its reports.

## Test

`scenario.TestAWriterThatTakesAReportOverBeforeTheFirstRunPassesNoWave`, which is expected to fail

## Cost

A harmful change can pass its canaries. Such a writer can also commit to the objects itself.
