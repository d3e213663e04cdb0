# An outage that ends just after the agent has gone back gets a good version rejected

Status: fixed

## Who found it

A review of the journal.

## How it showed

An outage began with a good version's hook, outlasted `--confirm-within`, and ended during the wait after going back. The agent rejected the version.

## Cause

The appliance sees the same as with a change that cuts its link, and the cluster knows nothing of an outage on the way to it.

## Fix

No rule can tell the two apart, so no rejection for the link is final. It ends after 1 hour, then 4, then 16, and so on. The record has the rest of the pause, so restarts lose at most 10 minutes each.
The report stays `failed` until a trial passes, so waves still stop. A link that takes over 10 s to return still does not count against a version the first time.

## Test

`agent.TestAnOutageThatEndsJustAfterGoingBackRejectsAGoodVersionOnlyForAnHour` and `agent.TestAVersionThatCutsTheLinkIsTriedEverMoreRarelyAndStaysFailed`

## Cost

A bad version that nobody reverts cuts the link five more times in about two weeks.
