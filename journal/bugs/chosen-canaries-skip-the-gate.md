# Waves went on to the whole fleet after chosen canaries had all gone down

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

A run without waves took three canaries down. A run with waves of 1, 2 and 20 objects and `--max-failed 5` then committed to all, with no watch.

## Cause

A wave needed a success only if the number of commits was exactly a wave's size. Three looked like an interrupted last wave.

## Fix

The record now says which waves have passed. Commits that none of those has belong to the open wave, which must pass once they reach or cross the end of any of the run's waves.

## Test

`scenario.TestCanariesThatFillNoWaveExactlyMustPassToo`, `scenario.TestACanaryFromBeforeThePlanMustPassToo`

## Cost

One more small record for each wave.
