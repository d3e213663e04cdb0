# The printed command dropped `--timeout`, so a bad wave passed

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

With `--max-silent`, the repeat waited 30 s in place of two minutes, and tolerated canaries that then failed.

## Cause

The time-out was no part of a rollout's terms.

## Fix

The first run records it, and no run waits less long. The printed command has it too.

## Test

`scenario.TestNoRunWaitsLessLongForTheSilentThanTheFirst`

## Cost

A rollout's wait for the silent can't be shortened. Plans and records have a new field, which release 0.6 ignores.
