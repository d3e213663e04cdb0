# `backup combine` left a hole that a backup from before a split could fill

Status: fixed

## Who found it

Independent testing of salvages and losses.

## How it showed

A child's last store had a hole among the records that it had inherited. A backup of the parent had all 31, yet the combination still lacked them.

## Cause

A hole was filled only from a part of the same shard, though records keep their positions through splits and losses.

## Fix

Any earlier owner of the range lends its rows of that range, up to the entry at which a split or a loss parted the two logs. A lender that has gone on beyond that entry counts as a later store, which may have dropped records.
The filling also stopped at the first hole that both copies had. It now leaves only what both lack.

## Test

`scenario.TestACombinedBackupFillsAHoleFromAnEarlierOwnerOfTheRange`.

## Cost

None.
