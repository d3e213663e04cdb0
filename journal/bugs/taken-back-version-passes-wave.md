# A version that the agent had taken back still counted as applied

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

A change cut a canary's link late, and the link was slow to return after going back. `--watch` passed with `--max-failed 0`, and the whole fleet got the change.

## Cause

The agent reported going back only once it had rejected the version. Until then the report used to say `confirming`, but since the last test of the link it could say `applied`.

## Fix

The agent reports `confirming` as soon as it goes back. The record names a version that has failed its last test, and a second trial reports it as applied only once it has passed one.

## Test

`agent.TestAVersionThatWasTakenBackIsAppliedOnlyOnceItPassesALastTest`

## Cost

After an outage that covered a last test, a wave waits for `--confirm-within` once more.
