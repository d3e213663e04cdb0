# `node add` said that no anchor answered, when a new set's anchors could not reach each other

Status: fixed

## Who found it

Independent testing, with a firewall between the anchors.

## How it showed

After its whole time-out, the command said that 0 of 3 anchors answered, though the admin reached all.

## Cause

It waited for the set to fill until its context had ended, and then tried to register the node with that context.

## Fix

The wait fails by itself, and names the peers that each anchor has failed to reach.

## Test

`deploy.TestNodeAddWaitsForANewSetThatFillsSlowly`.

## Cost

None.
