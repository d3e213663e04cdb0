# A node that was added after an accepted loss could not go back to release 0.4

Status: fixed

## Who found it

Independent testing of the admin's commands.

## How it showed

Before `finish-upgrade`, release 0.4 exited on such a node with `cluster.json: unknown field "seed"`.

## Cause

A loss has two new fields at any feature level, and that release refuses a folder's map with a field that it does not know.

## Fix

Until the upgrade is finished, a folder's map leaves them out. The cluster's own map keeps them.

## Test

`deploy.TestAFolderHasNoNewFieldsOfALossUntilTheUpgradeIsFinished`.

## Cost

None.
