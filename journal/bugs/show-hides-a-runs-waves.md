# `rollouts show` gave the plan's waves, though a run had overridden them

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

An admin planned waves of 1%, 10% and 100%. Another name ran the plan on all objects at once. The output named only the admin and the planned waves.

## Cause

Nothing recorded a run.

## Fix

[Each run stores its terms](../what-a-fleet-records.md), and the cluster attests its author.

## Test

`scenario.TestEachRunsAuthorAndWavesAreShown` and `scenario.TestARegionsRunIsShownAndABystandersRecordIsNot`

## Cost

One small commit for each name and set of terms.
