# A check passed over the contents that the scrub had already read

Status: fixed

## Who found it

A developer, while bounding the scrub.

## How it showed

In a test, a check of a store whose scrub was half done missed a segment that was gone. `status --strict` would have passed, and another node could have deleted a copy on its word.

## Cause

A check is a scrub with a place of its own, but it took its first place from the store's row, which is the ordinary scrub's. It read every table afterwards, but not the contents in the log.

## Fix

A check starts at the first row.

## Test

`store.TestACheckReadsAllOfAStoreWhoseScrubIsHalfDone`

## Cost

A check reads all that it was meant to, and so may take longer.
