# After a restore that had cut its source, a rebuild dropped a confirmed commit, and its ID was signed `closed`

Status: fixed

## Who found it

Independent testing of repairs, on release 0.6.

## How it showed

A restore cut a part that had an `Open` of an object, and no version of it. The new cluster confirmed the next commit on that object. Before a checkpoint, every node restarted with a different damaged block of heads, and rebuilt its store. The commit was gone.

## Cause

The cut dropped the `Open`'s record, but the head kept its fence, and the store still called itself complete. A rebuild remade the head from the records, with the earlier fence, and the replay refused the commit.

An opener had the same gap after a salvage's hole, since restating left the openers out.

## Fix

A store that a cut has taken any record from is not complete, and restates itself, as after a salvage. From feature level 5 on, that includes the openers. At the start of that level, a shard with a hole or a forked cut in its past restates itself once more, which mends those that release 0.6 has restored.

We did not rewrite those heads from the records instead. A cut can also take the records of a restating, and would then move fences back that were never given up.

## Test

`ledger.TestAStoreThatHasLostTheRecordOfAnOpenRestatesItsHeadAndItsOpeners`.

## Cost

One record for each object and opener of such a shard, once. Its archive is whole only up to the start of that, until it ends. A cluster that release 0.6 has restored in this way stays exposed until `finish-upgrade`.
