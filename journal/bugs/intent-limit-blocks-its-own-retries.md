# At the limit of intents, their own retries were refused

Status: fixed

## Found by

Independent testing of the clients.

## How it showed

A gateway over its quota gathered 1 GiB of unknown writes. Once the quota was lifted, every repeat failed with "the requests without a verdict are at their limit", also after a restart.

## Cause

A repeat saves its intent again, and the limit counted that as a new one.

## Fix

The limit applies only to an ID that has no intent yet. The intents are still held in memory, up to that limit, apart from the gateway's own bound on contents.

## Test

`intent.TestAnIntentCanBeSavedAgainAtTheLimit`.

## Cost

None.
