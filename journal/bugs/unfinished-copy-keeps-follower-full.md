# An unfinished copy kept a follower's disk full for ever

Status: fixed

## Who found it

A new scenario about retentions, with one seed in 25. The last release fails it too.

## How it showed

A follower had filled its disk with a copy, gave that up, and rejoined with its own log. A retention had made the shard small, but with another node down it had no quorum.

## Cause

Only a copy that was under way ever gave back its rows. A follower with an exhausted disk takes no entries, so the leader never told it to copy again.

## Fix

A replica that joins its group while short of space deletes the contents that lie beyond its store's last entry.

## Test

`scenario.TestAnUnfinishedCopyDoesNotKeepAFollowerFullForEver`.

## Cost

Such a copy starts again from the beginning, as it would have anyway.
