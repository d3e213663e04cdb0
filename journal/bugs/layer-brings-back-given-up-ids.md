# A restore from two bases brought back an ID that the archive's own map had given up

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

A loss was accepted while the archiver was down, and the new shard lost its disks before the archiver had a cut of it. After a restore, an ID that could never commit was `committed`.

## Cause

A range without a cut [comes from the base before](accepted-loss-stops-archive.md), even if the newer map has a loss that ends that log earlier.

## Fix

[The same check](restore-brings-back-given-up-ids.md) compares each part with the losses in the source's own map.

## Test

`rescue.TestASourceIsRefusedIfItsOwnMapHasGivenUpItsEntries`.

## Cost

The restore is refused as a whole. It does not take that one range from an earlier cut.
