# An archiver that restarted during an outage reported a lag near zero

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

The archive lacked a commit from 45 s before. The lag was 5 s, so the alert cleared.

## Cause

The lag counted from the start of the process until a tip had been read.

## Fix

An unknown lag has a value of its own, which the metric shows as `+Inf`.

## Test

`scenario.TestTheLagIsUnknownUntilTheStoreAnswers`.

## Cost

The alert's condition holds from the start of a first base, and not from 30 s later.
