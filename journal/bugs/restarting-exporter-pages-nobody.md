# An exporter that kept dying before its first count raised no alert

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

Each start renewed the time that a first count is allowed.

## Cause

The rule went by the process's start.

## Fix

`LedgerlockFleetUnknown` also fires after two restarts in 20 minutes without a count.

## Test

`packaging/fleet-alerts_test.yml`

## Cost

None.
