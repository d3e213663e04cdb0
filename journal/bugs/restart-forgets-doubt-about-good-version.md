# After a restart, the agent went back to a version that the cluster had said may be lost

Status: fixed

## Who found it

A review of the agent's code.

## How it showed

The cluster told of a loss during a trial, and then went out of reach. The agent rightly stayed on the failing version, but after a restart it went back.

## Cause

The doubt was only in the agent's memory.

## Fix

The record has it, until the cluster has answered.

## Test

`agent.TestARestartDoesNotForgetThatTheGoodVersionMayBeLost`

## Cost

None.
