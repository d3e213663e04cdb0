# A gateway at its limit of connections refused a reconciled object for good

Status: fixed

## Who found it

Independent testing of the fixes. No release had it.

## How it showed

Beside 1,100 long polls, every write with an ID from elsewhere got 503.

## Cause

Only an empty backlog showed that later connections followed the `Open`, and it was never empty.

## Fix

After an `Open`, the gateway moves the waiting connections into a queue of its own, of at most 8,192.

## Test

`gateway.TestAConnectionFollowsAnOpenThoughOthersHaveAlwaysBeenWaiting`.

## Cost

Each of those takes a file descriptor while it waits.
