# A distant client's rollout takes more round trips than it should

Status: open

## Who found it

A scenario of the simulator.

## How it showed

A rollout of one object took 34 round trips, against a limit of 32.

## Cause

Untraced. It is new since 0.4, and rollouts now make more checks.

## Fix

Not tried.

## Test

`scenario.TestADistantClientAsksTheShardsSideBySide` is expected to fail. A seed repeats only at its own commit.

## Cost

None yet.
