# A rollout committed an edited file in its next region

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

An admin ran one ID under `fleet/eu/`, edited the file, and ran it under `fleet/us/`. The second run exited 0, with contents that no canary had had.

## Cause

A run read only the records at, above and below its own prefix. That was meant to let one ID take different files to different prefixes, but the manual promised that changed contents commit nowhere.

## Fix

A run that takes the ID to a new prefix compares its contents with every record of the ID that it may read, and commits nowhere if none agrees. Records of the first run come first.
A prefix that already has its record goes on, so rollouts that an earlier release began with several files still finish. [A revert](revert-skips-region-and-exits-0.md) undoes them all.

## Test

`scenario.TestAnIDTakesNoOtherContentsToItsNextPrefix`

## Cost

Different files for different prefixes now need `--from`, or an ID each.
