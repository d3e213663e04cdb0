# `restore --undo-losses` gives IDs a second verdict

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

A restore refused a source with verdicts that a loss had given up, and advised the flag if there was no other source. Clients had been told that those IDs could never commit.

## Cause

A restore could take a source only whole.

## Fix

The flag is gone. A restore takes those verdicts out of its seeds. See [the design](../one-decision-for-a-restore.md#cutting-a-source).

## Test

`e2e.TestARestoreLeavesOutWhatAnEarlierOneHasGivenUp` and `scenario.TestASeedThatIsCutServesOnlyWhatCameBefore`.

## Cost

A source is refused if its retention has dropped a version that would be the head again, or if no record says where the cut was.
