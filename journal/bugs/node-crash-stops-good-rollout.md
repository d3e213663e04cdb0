# A node's crash, join or departure stops a good rollout if an appliance is off

Status: open

## Who found it

Independent testing, on real processes.

## How it showed

The appliance counts as silent, with the remark `maybe_off`, in every later run of that ID. So it does if a node did not answer when its wave began, even during a clean restart.

## Cause

That node may have given the appliance the change, which may have cut it off, and nothing remembers whether it did.

## Fix

None yet. Raise `--max-silent` by the number of such appliances. These designs were worked out, and none was built:

| Design | Why not |
|---|---|
| Believe an agent with `--confirm-within`, which reports before it installs | It waits only 5 s for that report, and then installs anyway. A node's crash is just when that happens, so a safe stop would become a rare wrong pass. |
| The agent closes the version's ID on its marker before each install, which needs no quota | It would cover crashes, joins and departures. But each install would wait for a second shard, and take one more entry in its log. Today a report that fails holds up no version, not even a revert. |
| A node writes each agent's arrival to its disk before it serves it | That puts a sync before each watch of a returning fleet, and a node that leaves or loses its disk still takes its record along. |
| The same, to memory that outlasts the process | It covers no reboot, join or departure. |

## Test

`scenario.TestACrashOfANodeStopsNoRolloutForAnApplianceThatIsOff`, which is expected to fail

## Cost

The rollout stops, which is safe.
