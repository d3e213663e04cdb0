# A change that fails just after an outage takes the agent back two versions

Status: open

## Who found it

Independent testing of the agent.

## How it showed

Version 2 was applied, and an outage during its last test took it back. Version 3 was committed meanwhile, and its hook failed. The agent went back to version 1, and stayed there. Release 0.4, which has no last test, ends on version 2.

## Cause

Version 3's trial has version 1 as its good one. Going back from it forgets version 2, which is tried again only from the state `postponed`.

## Fix

Not tried. The last test stays, since without it a change that cuts the link late strands the appliance.

## Test

`agent.TestAnAppliedVersionReturnsThoughAFailingOneCameInTheOutage` is expected to fail.

## Cost

None yet.
