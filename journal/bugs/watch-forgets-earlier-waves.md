# A watch passed, though all of an earlier wave had died

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

The appliances of wave 1 died while wave 2 was watched. The rollout exited 0, and called them applied.

## Cause

The watch asked for a heartbeat only from the agents of its own wave.

## Fix

It asks every agent that has applied the change.

## Test

`scenario.TestAWatchNeedsAHeartbeatFromEveryWave`

## Cost

An appliance that applied the change, and is switched off when a later watch ends, counts as silent.
