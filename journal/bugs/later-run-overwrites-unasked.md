# A run without `--overwrite` replaces hotfixes

Status: fixed

## Who found it

Independent testing, with real agents in network namespaces.

## How it showed

One appliance's hotfix was replaced with `--objects` and `--overwrite`. The next run of that ID, for the rest and without the flag, replaced another's without a word, and exited 0.

## Cause

The first run plans every object, and the flag was only a property of the plan.

## Fix

A plan that overwrites refuses a run that does not ask for it. Keeping the flag to the first run's objects would instead leave a rollout that begins with canaries no way to overwrite the rest.

## Test

`scenario.TestOnlyARunThatAsksToOverwriteReplacesAHotfix`

## Cost

Every run of such a plan needs the flag. The commands that are printed have it.
