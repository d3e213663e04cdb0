# `rollouts show` omits the objects that a rollout leaves alone as hotfixes

Status: fixed

## Who found it

Independent testing, with real agents in network namespaces.

## How it showed

A rollout to six objects left two alone, and exited 3. `rollouts show --list` then said that there were four objects, all applied.

## Cause

It took only the plan's targets.

## Fix

It names each hotfix and its author after the counts, and as `hotfix_objects`.

## Test

`scenario.TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain`

## Cost

None.
