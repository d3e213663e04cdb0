# A version that failed soon after another took the agent back by two

Status: fixed

## Who found it

A review of the agent's last test of the link, before its release, and independent testing of the agent.

## How it showed

With `--confirm-within 1m`, version 2 was applied, and version 3 failed 10 s later. The agent went back to version 1, and stayed there.

## Cause

The record names version 1 as the good one until version 2 has had its last test. A new trial took that for the good version of an unfinished trial, and inherited it.

## Fix

An applied version is the next trial's good one. The version before it is kept apart, in case [the link fails late](late-cut-strands-appliance.md).
Since 0.6 a version is applied only [once its trial is over](../agent-machine.md), and is never taken back, so that code is gone.

## Test

`agent.TestANewerVersionLetsATrialEndFirst`

## Cost

None.
