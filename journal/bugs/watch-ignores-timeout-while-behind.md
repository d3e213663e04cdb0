# A watch that was behind ignored its time-out in an outage

Status: fixed

## Who found it

Independent testing of the commands.

## How it showed

`watch --from 1 --timeout 3s` was still waiting after 40 s, and had reported nothing.

## Cause

A page had five minutes to arrive, and the outage counted only from the end of those.

## Fix

While a page is overdue and no bytes arrive, the watch reads the head each second. If that gets no answer, it gives the page up, and counts the outage from the last contact.
Ending every page after 5 s of silence was rejected, since a live node may take longer over one.

## Test

`ledgerlock.TestAWatchThatIsBehindGivesUpInAnOutage` and `ledgerlock.TestAWatchWaitsForASlowPageWhileTheClusterAnswers`.

## Cost

One small read a second beside a slow page.
