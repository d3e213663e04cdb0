# A purge misses old keys that are logged late, and never commit

Status: open

## Who found it

A review of the purge.

## How it showed

Only in a scenario. After the purge, a shard's leader is cut off, and gets keys under the old root key, as a paused leader of the control group may still send them.
It logs them, and its successor replaces that entry. `keys root status` says that every node is purged, and that segment still has the keys. They are those of any backup from before the change.

## Cause

A node ends its barrier when it applies an entry with a key under another root key. It looks at no entry that it only logs.

## What was tried

Only the status's words are changed, which said that no file holds such a key. Looking at each entry as it is written would not be enough. The barrier would have to end durably before that write, since no start sees an entry that has been replaced.
A repair that adopts a log would have to do the same. The next change of the root key sets a later barrier, and so removes the keys.

## Test

`scenario.TestLateKeysThatNeverCommitArePurgedToo`

## Cost

None.
