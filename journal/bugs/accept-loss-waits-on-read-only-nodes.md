# `accept-loss` never ended while nodes on read-only disks ran

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

Two of a shard's disks turned read-only, and were salvaged as the manual says. `accept-loss` dropped the shard, and then timed out at every run. Through one of those nodes it said that the control group did not serve.

## Cause

The command wrote a deletion only in the name of a node that did not answer. A read-only node answers, and can never anchor anything. It also takes part in no group, so it may know no leader.

## Fix

A node that reports a problem now counts like a silent one, if its deletion is needed for a majority. If the control group seems not to serve, the command asks again through the nodes that report no problem.

## Tests

`scenario.TestALossIsAcceptedWhileNodesOnReadOnlyDisksRun`, which failed before.

## Cost

A node whose problem would have passed may be stopped by the claim in its name, and has to start again.
