# A client that might only follow the fleet could report for any appliance

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

It took a version's hash from the feed, and committed a failure under its own prefix. That stopped the rollout.

## Cause

The hash passed for proof of the right to read, but the right to follow shows hashes too.

## Fix

A report counts only if its marker holds the proof that needs the object's secret.

## Test

`scenario.TestAVersionsHashIsNoRightToReportOnIt`

## Cost

Two more calls for each agent, once in each run, `rollouts show` and `fleet status`. A report whose marker is from `85b3449` counts only once a later agent has replaced that marker.
