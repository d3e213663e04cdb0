# A distant client's rollout took more round trips than it should

Status: fixed

## Who found it

A scenario of the simulator.

## How it showed

A rollout of one object took 34 round trips, against a limit of 32.

## Cause

After its listing, a plan asked every shard again whether it had had a loss. Each page of the listing had said that already.

## Fix

A plan, and `fleet status` too, take it from their own listing. The rollout takes 27 round trips.

## Test

`scenario.TestADistantClientAsksTheShardsSideBySide`

## Cost

None.
