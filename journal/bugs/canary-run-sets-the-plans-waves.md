# The waves of a run of canaries became the plan's

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

A first run took one canary, with `--objects` and `--waves 100%`. The second run, which gave no waves, took the whole fleet at once.

## Cause

The first run of an ID stores the plan, and stored its own waves there. But its shares were of its own objects.

## Fix

Only a run of the whole plan, or `rollouts plan`, stores waves. A run of some objects sets the existing mark of waves, so a later run without any is refused.

## Test

`scenario.TestTheWavesOfARunOfCanariesAreNotThoseOfTheRest`

## Cost

A repeat of a run with `--objects` or `--list` must give its waves again.
