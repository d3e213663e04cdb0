# The strict status passed while an upgraded node could take no entries

Status: fixed

## Who found it

A rolling upgrade of real processes from 0.4 to 0.5 and on to 0.6, without 0.5's `finish-upgrade`.

## How it showed

The first node of 0.6 served no client, and logged "may not open a 151 connection" about 30 times a second. `status --strict --quick` passed, so the admin went on to the next node.

## Cause

A cluster at feature level 2 opens its Raft connections with a purpose that 0.6 refuses. Only a leader of 0.6 raises the level by itself, and nothing reported the refusal.

## Fix

A node that has refused such a connection reports that as its problem until the level is raised, and names the command to run. So the status of either release fails.
A low level alone is no problem, since a rescue avoids nodes that have one, and an old cluster may need a rescue before it can raise itself.

## Test

`scenario.TestANodeSaysThatTheLastUpgradeWasNeverFinished`

## Cost

None.
