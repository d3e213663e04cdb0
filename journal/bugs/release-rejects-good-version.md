# A link that was mended during a hold got a good version rejected

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

An outage made the agent go back. A technician held the file, mended the cable, and released it. The agent rejected the version for good.

## Cause

The wait for the link began again after the hold, so the link seemed to have returned at once. A restart did the same.

## Fix

The record says that the wait has begun, or that a hold came before it. A link that works after such a break counts as slow to return, so the version gets one more trial.

## Test

`agent.TestALinkThatReturnsWhileTheAgentIsNotLookingRejectsNothing`

## Cost

One more write of the record. A bad change cuts the link twice if that wait is interrupted.
