# A lost record of a wave excused an appliance that had returned

Status: fixed

## Who found it

A test of records that cannot be read. No release had it.

## How it showed

One record said that an appliance was off, and the next that it was back. When the shard of the second was halted or had lost it, the appliance counted as off again.

## Cause

A damaged record ended all excuses, but one for which the ID was too old only ended the reading.

## Fix

Both end all excuses.

## Test

`fleet.TestAWaveRecordThatCannotBeReadExcusesNobody`

## Cost

Once a history retention has passed a rollout's ID, those that are still off show as `maybe_off`.
