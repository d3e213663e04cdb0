# A restore from a salvage went back to a root key that had been given up

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

An admin changed the root key. The nodes' disks then went back to earlier snapshots, and were salvaged and restored. The new cluster ran under the old key, with no warning.

## Cause

The note beside the profile counted only if it was later than the backup's date. A salvage is dated when it is made, however old its data.

## Fix

The note now lists the keys that were given up, and a salvage that could not ask the control group counts as being as old as its newest verdict (`laterThan` in `internal/operator/deploy/rootnote.go`).
Letting the note always win over a salvage would undo another admin's later change. So where either key may be the later one, `restore` refuses until it is given `--use-root-key`.
That also covers a backup of a cluster that was rolled back unnoticed, and dates from a wrong clock.

## Tests

`deploy.TestASalvageOfOldDisksDoesNotOutdateANote` and `deploy.TestWhichRootKeyFollowsABackups`. They test new functions, so we saw the fault only on real processes.

## Cost

One more flag in the unclear cases. Nothing was measured.
