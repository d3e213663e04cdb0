# A backup taken on a fast clock could not be restored

Status: fixed

## Who found it

Independent testing of the recovery tools.

## How it showed

The machine that took a backup was a day fast. The backup verified, and `restore` then said that its own clock was behind the backup's date.

## Cause

The backup was dated by the admin's clock.

## Fix

If that is more than 30 seconds from the median of the nodes' views of the cluster's time, the backup is dated by the latter. For backups that already have a wrong date, see [fast-clock-restore-second-verdict.md](fast-clock-restore-second-verdict.md).

## Test

`scenario.TestABackupTakenOnAFastClockIsRestored`.

## Cost

None is known.
