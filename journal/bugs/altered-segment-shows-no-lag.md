# The archiver reported no lag for a base with an altered segment

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

An early segment was emptied, or had one bit changed. The lag stayed at 0.3 s, and a restore kept 1 or 2 of 38 versions.

## Cause

The audit went by names, and nothing read a current base again.

## Fix

The archiver reads its base over and over, as a restore would, at a pace that ends a pass within a day. It replaces a damaged base. No reader can know of damage at rest before it has read the object, so the manual gives that pace.

## Test

`scenario.TestAFollowerNoticesThatAnOldObjectWasAltered`. `TestNoBaseIsDroppedForOneThatIsDamaged` now has two scenes in which no sound base may replace the first, since the archiver would otherwise make one.

## Cost

The base is read once a day. A small one is read more often, at up to 4 MiB or 64 objects every ten seconds.
