# A bucket's answer of a passing conflict ends a backup

Status: open

## Who found it

Independent testing of buckets, on release 0.4.

## How it showed

One conditional write got `409 ConditionalRequestConflict`, and `backup create` exited 1.

## Cause

Neither the S3 library nor the store repeated a request after that answer.

## Fix

The store now repeats the request up to five times. That mends objects of up to 8 MiB. For a larger one, Amazon's documents ask for a whole new upload, and the store no longer has the bytes. The backup would have to copy that shard again, which we have not tried.

## Test

`place.TestAWriteThatMeetsAConflictIsRepeated`. `TestAnUploadInPartsThatAConflictHasEndedIsBegunAgain` is expected to fail.

## Cost

A lasting conflict is reported about three seconds later.
