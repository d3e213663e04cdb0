# A restart let a shard with long overdue keys commit again

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

With the control group down, a shard rightly refused commits after three rotation periods and a minute. Once its nodes were restarted, it committed for as long again.

## Cause

The time since the shard had heard from the control group was only in memory, and applying an old entry again reset it too.

## Fix

Once a shard has missed a rotation, each replica notes the length of the silence in a file beside the log, and goes on from that when it starts (`internal/server/shard/silence.go`). The first note came after 1¼ periods and 5 s, so nodes that kept restarting sooner never wrote one. For that long after a restart, a node now notes any silence of a sixteenth of a period or so, which is 39 s by default. Only the time since the last note is lost, or all of it on a first run, with a new disk, or before any shard has a checkpoint. Doing the same on a first run was taken back, since it left a note on every healthy new node.

The wall clock was rejected, since a wrong one, or a cluster that was switched off, would then stop commits. The store's age is saved only at a checkpoint, and an idle shard makes none.

## Test

`TestRestartDoesNotRenewOverdueKeys` and `TestEarlyRestartsDoNotKeepKeysInUse` in `internal/testing/scenario`.

## Cost

A few small writes for each shard while the control group is away, and after each restart. It was not measured.
