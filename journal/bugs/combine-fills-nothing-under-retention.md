# With a retention, `backup combine` filled none of a hole, and blamed the intact backup

Status: fixed

## Who found it

Independent testing of the operator's tools, by random damage.

## How it showed

A salvage had a hole over old heads, and the last backup had them all. The combination kept the hole, and said that the backup's records did not fit.

## Cause

It borrowed no contents from before the position that the sweep had reached. But a sweep drops only what was replaced before that position, so a head got a receipt without contents, and the check failed.

## Fix

It leaves out only the contents whose successor's receipt lies before that position.

## Test

`scenario.TestACombinationFillsAHoleBehindTheSweep`.

## Cost

None.
