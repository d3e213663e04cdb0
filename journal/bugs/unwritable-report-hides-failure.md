# An agent that could not write its report still vouched for it

Status: fixed

## Who found it

Independent testing of the clients, by reading.

## How it showed

An agent over its quota could not report that it no longer had a version that it had applied. Its heartbeats went on, so `fleet status` said `current`, and `--watch` would pass.

## Cause

A heartbeat was taken to mean that the report was up to date.

## Fix

An agent that has failed to commit its news says so in its watches, which need no room. A wave then counts it as silent, and `fleet status` says `unknown`. That needs an agent and a node of release 0.5. This missed [a commit that hangs](full-shard-hides-failed-canary.md).

## Test

`e2e.TestAnAgentThatCannotReportDoesNotVouchForItsReport`

## Cost

One read and one watch after each failure to report.
