# Waves pass a version that is still on trial

Status: fixed

## Who found it

A review of the manual.

## How it showed

With `--confirm-within 1m`, the agent reported `applied` after 5 s. A change that cut the link after 20 s could reach every wave, and an outage took back versions that `fleet status` had called current.

## Cause

The agent reported after its first test of the link, so that no wave would wait.

## Fix

It reports `confirming` until the last test has passed, and until that is on its disk. An applied version is never taken back. See [the agent as a state machine](../agent-machine.md).

## Test

`agent.TestAVersionIsAppliedOnlyOnceItPassesALastTest`, `agent.TestAnAppliedVersionIsNeverTakenBack` and `agent.TestNoSequenceOfEventsBreaksTheAgentsRules`

## Cost

Each wave lasts at least as long as `--confirm-within`.
