# The plan of `restore` hid a salvage's gaps

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

A salvage printed `DAMAGED`. The plan of a restore from it said nothing of that, and the version could not be read afterwards.

## Cause

Only the plan of `accept-loss` printed a part's gaps.

## Fix

The plan repeats every `DAMAGED` and `NOT READ` line, and its JSON has `parts`, as that of `backup verify` does.

## Test

`TestThePlanOfARestoreRepeatsItsBackupsGaps` in `cmd/ledgerlock`.

## Cost

None.
