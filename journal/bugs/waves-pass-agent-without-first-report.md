# Waves passed a failing agent that had yet to make its first report

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

Two agents followed each of four objects that had no version. One applied a rollout at once, and the other failed after 4 s. The rollout exited 0.

## Cause

An agent counted as a follower only once its report existed.

## Fix

A marker with no report now keeps the object silent (`internal/client/fleet/tally.go`). Any appliance can make a marker for any object, so it counts only if it holds a digest under the object's secret, which only the object's readers have.

## Test

`scenario.TestAWaveWaitsForAnAgentsFirstReport`

## Cost

One read for each such marker. An agent that is retired before its first report keeps its object silent until that report is made and deleted. A marker that the second release made has no digest, and counts only once its report exists.
