# Very frequent rotations keep a change of the root key from finishing

Status: open

## Who found it

Independent testing, on real processes.

## How it showed

With `rotate_every` at 50 ms and a network delay of 60 ms, `keys root use` timed out, and said to keep all root keys. With 1 s it finished. Nothing was lost.

## Cause

A shard rewraps its old keys only in an entry that brings no new generation. If installing keys takes longer than the period, every entry brings one.
The scheduler also waits for all shards to have the newest generation at once.

## Fix

None yet. Rewrapping in a rotation changes how an entry is applied, so it needs a new feature level.

## Test

`ledger.TestAChangeOfRootKeyEndsThoughEveryEntryBringsARotation` is expected to fail. It does not cover the scheduler's wait.
