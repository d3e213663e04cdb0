# A bucket's answer of a passing conflict ended a backup

Status: fixed

## Who found it

Independent testing of buckets, on release 0.4.

## How it showed

One conditional write got `409 ConditionalRequestConflict`, and `backup create` exited 1.

## Cause

Neither the S3 library nor the store repeated a request after that answer.

## Fix

The store repeats the request up to five times. That mends objects of up to 8 MiB. For a larger one, Amazon's documents ask for a whole new upload, and the store no longer has the bytes. It says so to its caller, and `backup create` and `backup combine` then remove their files and start again, up to twice.

## Test

`place.TestAWriteThatMeetsAConflictIsRepeated`, `place.TestAnUploadInPartsThatAConflictHasEndedIsBegunAgain` and `e2e.TestABackupOutlastsAConflictThatEndsAnUploadInParts`.

## Cost

A lasting conflict is reported some seconds later. After a conflict on a large object, every shard is copied again.
