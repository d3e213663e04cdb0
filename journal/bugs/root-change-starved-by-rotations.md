# Very frequent rotations keep a change of the root key from finishing

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

With `rotate_every` at 50 ms and a network delay of 60 ms, `keys root use` timed out, and said to keep all root keys. With 1 s it finished. Nothing was lost.

## Cause

A shard rewraps its old keys only in an entry that brings no new generation. If installing keys takes longer than the period, every entry brings one.

## Fix

From feature level 3 on, an entry that rotates also takes the next step of the rewrapping. The scheduler already counts a revision as installed under whichever generation.

## Test

`ledger.TestAChangeOfRootKeyEndsThoughEveryEntryBringsARotation`.

## Cost

None measured.
