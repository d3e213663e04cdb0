# A hold erased a canary's failure, and its rollout went on

Status: fixed

## Who found it

Independent testing of the waves, on real processes.

## How it showed

A canary failed its check, and the rollout stopped. A technician held its file, and the same command then committed to the whole fleet.

## Cause

A held agent reported `held` for the head unless it had rejected that version, and the report keeps one outcome for each version.

## Fix

A hold replaces no failure, in the report or among the outcomes that wait to be committed.

## Test

`agent.TestAHoldDoesNotEraseAFailure`

## Cost

`fleet status` shows such an appliance as failed, and not as held.
