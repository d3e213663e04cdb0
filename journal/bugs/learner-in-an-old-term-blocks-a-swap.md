# A learner that had missed an election could block the next one

Status: fixed

## Who found it

Independent testing of the core, by reading. On real processes, 168 aimed losses of a site did not show it.

## How it showed

A leader begins a swap, is elected again, and is lost before it reaches the learner. The learner has the longest log, so it refuses every vote, and does not know that it may stand itself.

## Cause

It ignored the commit index in a pre-vote from a later term, and no pre-vote raises a term.

## Fix

It takes the sender's term together with the commit index.

## Test

`replica.TestALearnerHearsOfItsPromotionFromAPreVote`, whose case of a later term used to expect no change.

## Cost

None.
