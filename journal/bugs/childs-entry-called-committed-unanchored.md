# In one simulated run, a new shard's entry is called committed before a majority has anchored it

Status: open

## Who found it

The simulator, seed 668.

## How it showed

Entry 32 of a shard that had just been split off was called committed, while its members' anchored promises named no entry.

## Cause

Untraced. It may be the product or the checker, and may be new since 0.4.

## Fix

Not tried.

## Test

`sim.TestSeedsThatStillFail` is expected to fail. A seed repeats only at its own commit.

## Cost

None yet.
