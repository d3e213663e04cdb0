# A node's crash, join or departure stops a good rollout if an appliance is off

Status: open

## Who found it

Independent testing, on real processes.

## How it showed

The appliance counts as silent, with the remark `maybe_off`, in every later run of that ID. So it does if a node did not answer when its wave began, even during a clean restart.

## Cause

That node may have given the appliance the change, which may have cut it off, and nothing remembers whether it did.

## Fix

None yet. Nodes would have to store an agent's return durably before they serve it a version. Raise `--max-silent` by the number of such appliances.

## Test

`scenario.TestACrashOfANodeStopsNoRolloutForAnApplianceThatIsOff`, which is expected to fail

## Cost

The rollout stops, which is safe.
