# An appliance with a lost version was shown as current

Status: fixed

## Who found it

Independent testing, on real processes. No release had it.

## How it showed

After a restore or an accepted loss, `fleet status` counted an appliance as `current`, although its file held a version that the cluster had lost. It showed `wanted` 1 and `applied` 2.

## Cause

The survey looked only for the head among the report's outcomes. A loss makes an earlier version the head again, and the report still has that one as applied. The agent keeps the lost version until a new one is committed.

## Fix

Such an appliance is `behind`, with an error that says to commit a new version. The test is `TestAnApplianceThatKeepsALostVersionIsNotCurrent`.
