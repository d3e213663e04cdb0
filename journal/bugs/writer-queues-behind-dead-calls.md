# A writer queued behind its own cancelled calls

Status: fixed

## Who found it

It was a known issue, and independent testing of the library showed it on real processes.

## How it showed

At a round trip of 400 ms, one `Put` of 300 KiB was cancelled just after it had lost a race. The next nine ran out of their second, though nobody else wrote.

## Cause

Only a deadline shortened a turn. The leader heard nothing of a cancellation, which is also how the command's `--timeout` worked.

## Fix

A write that is cancelled before its deadline sends a `prepare` with `Request.abandoned`, and waits for no answer. The leader ends that writer's turn, or does not wait for it when its turn comes. Only the writer's own name can do that. A `resolve` would have closed the ID. `commit` and `delete` now have real deadlines.

The notice is lost if the connection is, or if it comes before the refusal that starts a line. That costs one turn.

## Test

`TestCancelledWriteGivesUpItsTurn` in `internal/testing/scenario`. Without the fix, the next write takes 4.3 s. The commands' deadline has no test of its own.

## Cost

One small request for each cancelled write. Older nodes take it for a plain `prepare`.
