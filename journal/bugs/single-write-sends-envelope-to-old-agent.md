# The library's single writes send an envelope to an agent older than 0.6

Status: open

## Who found it

The work on [old-agent-applies-envelope](old-agent-applies-envelope.md), of which this case remains. It was shown in the simulator.

## How it showed

`Put` committed an approved change that a rollout had just refused with `ErrOldAgent`. The gateway makes the same calls.

## Cause

Only rollouts, reverts and the `commit` command ask what an object's agents understand.

## Fix

None yet. Upgrade the agents first, or send bundles and approved changes with `rollout` or `commit`.

## Test

`scenario.TestNoSingleWriteSendsAnEnvelopeToAnAgentThatMayNotOpenIt`, which is expected to fail

## Cost

An agent of release 0.5 writes the envelope over its file.
