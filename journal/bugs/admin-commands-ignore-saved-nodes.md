# `resume`, `backup create` and `shard list` ignored the saved list of nodes

Status: fixed

## Who found it

Independent testing.

## How it showed

Every node of a named admin's profile had been replaced. `status` worked, but those commands could not reach the cluster. For `resume` that showed first during an outage.

## Cause

They made connections of their own, from the profile's addresses alone.

## Fix

Those connections read and keep the list in the command's state directory too.

## Test

`e2e.TestAnAdminsCommandsFindTheClusterByTheSavedListOfNodes`.
