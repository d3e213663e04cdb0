# A large shard never split while it was busy

Status: fixed

## Who found it

Independent testing.

## How it showed

A shard of 600,000 objects under 24 MB/s copied round after round of 5 to 11 MiB, and the disks grew in spite of the retention.

## Cause

A split's child was ready only after a round of under 4 MiB. Each round reads all heads, and more than that arrived meanwhile.

## Fix

A child and a repair share one rule: a small round, or the eighth, is the last. A child that is ready stays so.

## Test

`scenario.TestASplitEndsThoughNoRoundOfItsCopyIsSmall`

## Cost

In such a split, the child's objects pause for one round that may exceed 4 MiB.
