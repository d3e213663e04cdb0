# The library's single writes send an envelope to an agent older than 0.6

Status: fixed

## Who found it

The work on [old-agent-applies-envelope](old-agent-applies-envelope.md), of which this case remains. It was shown in the simulator.

## How it showed

`Put` committed an approved change that a rollout had just refused with `ErrOldAgent`. The gateway makes the same calls.

## Cause

Only rollouts, reverts and the `commit` command ask what an object's agents understand.

## Fix

Every write of the library makes the check before its first attempt, unless its ID has a verdict. The `commit` command has lost its own copy.
The check needs a listing of all names, so a loop over a fleet would take quadratic time. Writes that wait together therefore share one check, and a listing serves for ten times as long as it took. Nobody is refused by an old listing.

## Test

`scenario.TestNoSingleWriteSendsAnEnvelopeToAnAgentThatMayNotOpenIt`, `scenario.TestAPipelineSendsEnvelopesOnlyToAgentsThatOpenThem` and `scenario.TestTheRepeatOfAnEnvelopesWriteGetsItsVerdictWhateverTheAgentsAre`

## Cost

A write of an envelope needs every shard, two reads for each agent, and a call for their contacts. The client keeps the last listing of the reports. Other writes only compare their first bytes.
The TypeScript client can't make envelopes or read reports, and does not check contents that it is given.
