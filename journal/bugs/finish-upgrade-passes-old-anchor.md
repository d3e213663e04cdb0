# `finish-upgrade` passed an old anchor that was down, and nothing ever named it

Status: fixed

## Who found it

Independent testing.

## How it showed

An anchor was down during an upgrade, and came back with the earlier release. `finish-upgrade` and `status --strict` both exited 0.

## Cause

`CheckLevel` took an anchor without a connection for an upgraded one, and only nodes were compared with the level in use.

## Fix

A silent anchor holds `finish-upgrade` up, and `LevelProblem` judges nodes and anchors alike.

## Test

`scenario.TestLevelWaitsForAnAnchorThatIsDown`, and the end of `e2e.TestUpgradeFromThePreviousRelease`.

## Cost

A dead anchor must be replaced before an upgrade can be finished.
