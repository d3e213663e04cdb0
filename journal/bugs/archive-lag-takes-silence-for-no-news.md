# The archive's lag takes a leader's silence for no news

Status: open

## Who found it

A run of the tests on a busy machine.

## How it showed

`e2e.TestALostShardGoesOnFromTheArchive` failed once. Every machine had restarted, and a commit followed. The lag then said that the archive was current, but `accept-loss` from it lacked that commit.

## Cause

By reading, and not reproduced: a range counts as current while its call for news is unanswered. That call may still be looking for a leader, or its answer may be held up, and it fails only after about 15 s. The time that a restore prints is signed, and does not depend on this.

## Fix

Not made. The lag should count only what a leader has answered. An idle archive's lag would then rise between answers, which come every 10 s, so its documented bounds change too.

## Test

`archive.TestAnUnansweredCallForNewsDoesNotMakeTheArchiveCurrent` is expected to fail.

## Cost

None yet.
