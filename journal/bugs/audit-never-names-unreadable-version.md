# `audit` waited on an unreadable version, and never named it

Status: fixed

## Who found it

Independent testing of backups.

## How it showed

One version's contents had rotted on every replica. The audit ended as unfinished, with "no answer for 20s", from a cluster that served.

## Cause

A read of those contents had no final answer, and the audit's time-out dropped the error of the read that it ended.

## Fix

The shard now answers that no replica has the contents. The audit makes that a finding, checks the version's receipt alone, and goes on to the next version.
While some replica can't be asked, the audit is still unfinished, but its error names the version and the cause.
A revert meets the same error in an object's earlier contents. It calls that object unknown, with the cause, and goes on with the rest.

## Test

`scenario.TestAnAuditNamesAVersionThatNoReplicaCanRead`

## Cost

One more read for each such version.
