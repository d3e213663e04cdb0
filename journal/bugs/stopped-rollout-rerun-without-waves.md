# A stopped rollout went to the whole fleet when it was run again without waves

Status: fixed

## Who found it

The manual warned of it. Independent testing of the rollouts showed it on real processes.

## How it showed

A rollout stopped because its canary had failed. The same ID, run without `--waves`, committed everywhere and exited 0.

## Cause

The record kept nothing about waves. A sibling: a run in waves counted only the objects that it named, so another `--objects` list or prefix passed the failed canaries too.

## Fix

A run in waves notes that in its records, and in a mark that every writer can see, and a run without waves that finds such a note refuses. If the rollout had begun without waves, a note further down holds back only its own objects, so that one appliance can't stop the rest.
A run in waves also counts the reports on every object to which another run gave the same change (`internal/client/fleet/earlier_waves.go`).

## Test

`scenario.TestARolloutThatHasHadWavesKeepsThem`, `TestARegionalRunKeepsToAWiderRunsWaves` and `TestWavesCountTheCanariesOfOtherRuns`

## Cost

A run in waves looks the ID up on the objects of other runs. The time was not measured.
