# A full replica waited without end for a check by a peer of release 0.4

Status: fixed

## Who found it

Independent testing of upgrades.

## How it showed

Only a full node was upgraded, and its objects had been deleted. It stayed full, and in one of two runs it still was 75 s after its peers had been upgraded too.

## Cause

A full replica deletes its store only after most of its peers have passed a check, which 0.4 does not know. It waited for one all the same, and then rested for ten times as long.

## Fix

A peer of 0.4 fails the check at once. Release 0.6 [refuses such a peer](full-node-needs-upgraded-peers.md), and has dropped that rule.

## Test

`scenario.TestOnlyMachinesAndAdminsAreRefusedByTheirLevel`

## Cost

None.
