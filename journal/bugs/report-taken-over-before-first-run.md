# A writer that takes a report over before a rollout's first run can forge `applied`

Status: fixed

## Who found it

The work on [writer-forges-applied](writer-forges-applied.md), of which this case remains. It was shown in the simulator.

## How it showed

After the plan was stored, a writer of the prefix wrote the canary's marker. The change cut the canary off, the writer reported `applied` for it, and the next wave got the change.

## Cause

The latest author of a marker owns its report until the first run in waves records the owners.

## Fix

The run asks the nodes about each marker that has been written more than once. If an earlier author is online as that agent, or was the last to be, it stays the owner. That goes for the canaries that a rollout skips as unchanged too. Nodes now give every name under which an agent is online, and many connections of one name hide no other.

Recording the owners in the plan would only have moved the hole to before the plan, and would stop a stored plan for every replacement. Requiring that the earlier name be revoked would stop each fleet that has moved from a shared name to one for each appliance, and a writer could still delete the report.

## Test

`scenario.TestAWriterThatTakesAReportOverBeforeTheFirstRunPassesNoWave`, `scenario.TestAWriterThatRunsAnAgentBesideAnAppliancesPassesNoWave`, and the impostors in `rollouts.PlayPipeline`

## Cost

One receipt and one contact for each marker that has been written again, and one more listing for a run that skips canaries. A replacement under another name counts as silent in a rollout that begins while the old appliance still seems online.
A writer that runs an agent for an appliance which is off has replaced it, as far as anyone can tell. Such a writer can also commit to the objects itself.
