# An agent of release 0.5 wrote an envelope over its file, and the wave passed

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

An approved change reached an agent that had not been upgraded.

## Cause

Nothing said what an agent understands. The changelog only warned.

## Fix

Reports state the agent's level, and nodes pass on that of its connection. `rollout` and `commit` refuse an envelope for any other agent, unless an admin has vouched for it with a label. See [the design](../judging-appliances.md).
A second round of testing found that a revert did not check, and that an agent of 0.6 which ran a bundle was refused the next while it was off. Both are fixed.

## Test

`scenario.TestARevertSendsNoEnvelopeToAnAgentThatMayNotOpenIt`, `scenario.TestAnAgentThatRunsAnEnvelopeGetsTheNext`, `scenario.TestNoEnvelopeGoesToAnAgentThatMayNotOpenIt`, `e2e.TestNoCommandSendsABundleToAnAgentThatMayBeOld`

## Cost

Sending an envelope takes a listing, which needs every shard, and two reads for each of its agents. Each upgraded agent commits its report once. The library's calls on single objects [came later](single-write-sends-envelope-to-old-agent.md).
