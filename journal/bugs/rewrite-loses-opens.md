# A busy client's rewrite of its log lost the `Open`s that it made meanwhile

Status: fixed

## Who found it

Independent testing.

## How it showed

A program ran a pipeline, opened other objects, and closed in good order. In its next run, a `Put` to one of those was closed, with no restore.

## Cause

A rewrite in the background copies the heads first, and at its end adds only those that have moved. News of an `Open` moves no head, so it went only to the old log.

## Fix

A rewrite notes the objects that get such news, and adds what is known of their `Open`s at its end.

## Test

`intent.TestEveryShortOrderOfWritesAndOpens`, in the setting with rewrites.
