# A run without waves marked a stopped rollout finished

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

The last wave had failed. The run exited 0, and the alert ended.

## Cause

The check for earlier waves was skipped if no object was left, and nothing recorded those waves.

## Fix

The first run that gives waves for all objects records them, and a run without waves goes by those. If only a list has had waves, it is refused.

## Test

`scenario.TestTheFirstRunThatGivesTermsBindsTheLaterOnes`

## Cost

After a loss that may have taken the mark, even a repeat with nothing left needs `--waves`.
