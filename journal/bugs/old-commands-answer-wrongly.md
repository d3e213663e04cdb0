# Release 0.3's commands answered wrongly after an upgrade

Status: fixed

## Who found it

A review of the changelog.

## How it showed

`clients` listed nothing, `finish-upgrade` succeeded without finishing, and a backup lacked the revocations and called compressed contents damaged.

## Cause

Those commands look for the register in the map, and nodes gave them a map that no longer has it.

## Fix

A node refuses an admin's or operator's calls on a connection whose greeting names a feature level below 2. Calls on objects still work.

## Test

`e2e.TestCommandsFromBeforeTheAccessLogMayNotAdministerTheCluster`.

## Cost

Admins and monitors need the command of 0.4 or later.
