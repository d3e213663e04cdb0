# Two delete commands both deleted one object

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

Two machines ran `delete` within a round trip of each other. Both exited 0, and the history had two deletions in a row.

## Cause

The command checked once that the object had contents. The library then made its attempts on whatever the head was.

## Fix

The command's deletion reads the head before each attempt, as an `Update` does, and expects exactly that head. If it is a deletion, the ID is closed, and the line exits 1 as if it had come afterwards. With `--id` it prints the closure. The library's and the gateway's deletions still commit on any head, as documented.

## Test

`ledgerlock.TestADeleteLineNeverFollowsAnotherDeletion`.

## Cost

One more read for each attempt of a `delete` without `--expect`. That was not measured.
