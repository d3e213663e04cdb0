# The simulator took an unborn child's copy of its parent for the child's own log

Status: fixed

## Who found it

The simulator, seed 668.

## How it showed

Entry 32 of a shard that was being split off was called committed, while its members' anchored promises named no entry.

## Cause

The checker was wrong. A child's replicas copy the parent's store before the split. Damage put such a copy into quarantine, and a peer asked for it. The offer named entry 32, which the parent had committed and anchored, but the checker looked for it among the child's promises. The asker stays uninitialized after such a copy, as it must.

## Fix

Until the split, the checker holds the offer of a quarantined store to the parent's log and promises.

## Test

Seed 668 passed with that change alone, at the commit at which it failed.

## Cost

None.
