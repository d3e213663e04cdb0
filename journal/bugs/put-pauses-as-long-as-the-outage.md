# After an overload, a `Put` paused for longer than the overload had lasted

Status: fixed

## Who found it

The independent record, in one overloaded run.

## How it showed

On a cluster that was healthy and idle again, one `Put` took 39 s more, and another had no answer after 57 s. The first committed with its fourth attempt.

## Cause

Where the leader gives no turns, a writer pauses after each third refusal. The pause was up to eight times as long as the last attempt, and that attempt had lasted through the faults.
We first suspected the time between copies of a request, and the leader's queue of writers. The record lacks the attempts of the second `Put`, so we only presume that it had the same cause.

## Fix

An attempt counts as 500 ms at most, so no pause is over 4 s.

## Test

`ledgerlock.TestAPutThatIsRefusedAfterALongDelaySoonTriesAgain` paused for 21 s without the fix.

## Cost

None.
