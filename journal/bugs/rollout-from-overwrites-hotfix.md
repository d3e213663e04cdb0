# `rollout --from` overwrote a hotfix without a word

Status: fixed

## Who found it

A trial of release 0.5 with 300 agents.

## How it showed

A person changed one appliance by hand. The next run of a pipeline, for another appliance, put the old contents back.

## Cause

A plan protects the changes that come after it, and took every earlier head as its to replace.

## Fix

The plan [names each hotfix](../what-a-fleet-records.md). Every run closes the ID there, lists it with its author, and exits 3, unless the plan was made with `--overwrite`.

## Test

`scenario.TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain`

## Cost

Once a hotfix has been copied to its file, its head is still a hotfix, so the next change of that file needs `--overwrite` once.
