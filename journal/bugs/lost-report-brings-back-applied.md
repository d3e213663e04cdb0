# A loss of a report's shard made a failed appliance look current

Status: fixed

## Who found it

Independent testing of rollouts.

## How it showed

An appliance applied a version, rejected it later, and was switched off. A loss took the report of the failure. It was then `current` in `fleet status`, and `applied` in `rollouts show`.

## Cause

The survey doubted an appliance only if its configuration's shard had had a loss. The waves never did, though an agent can now take back a version that it has applied.

## Fix

Both doubt a report of success from before its own shard's last loss, unless the agent is online and watches that report.

## Test

`scenario.TestAReportThatALossMayHaveCutShortDoesNotCountAsApplied`. The survey's half was checked on real processes only.

## Cost

After a loss, one more read for each such appliance that is off. It counts as `silent` in a rollout that it had applied before the loss.
