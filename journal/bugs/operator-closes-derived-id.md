# An operator could close a pipeline's ID on any object

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

It derived the ID with `id --from`, and aborted it under a prefix that no rollout had.

## Cause

Nodes let an operator close or ban any ID.

## Fix

Its node reads the ID's plan first, and allows that only under the plan's prefix, or if the ID is too old to get a plan.

## Test

`scenario.TestAnOperatorClosesOnlyARolloutsIDUnderItsPrefix`

## Cost

About one read for each abort. A revert that could store no plan must be aborted by a writer.
