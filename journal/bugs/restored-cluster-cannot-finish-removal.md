# A restored cluster refused the command that its status gave for an unfinished removal

Status: fixed

## Who found it

Independent testing of restored clusters.

## How it showed

`node remove node-1 --folder-destroyed` said that there is no such machine, and suggested a live node.

## Cause

The check for a name that lacks its restore's tag did not know the removals that the cluster had inherited.

## Fix

With `--folder-destroyed`, a former node's name is taken as it is.

## Test

`e2e.TestARestoredClusterCanFinishARemovalThatItHasInherited`.

## Cost

None.
