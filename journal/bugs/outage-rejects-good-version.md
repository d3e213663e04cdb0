# An outage that ends just after the agent has gone back gets a good version rejected

Status: open

## Who found it

A review of the journal.

## How it showed

An outage began with a good version's hook, outlasted `--confirm-within`, and ended during the wait after going back. The agent rejected the version.

## Cause

The appliance sees the same as with a change that cuts its link, and the cluster knows nothing of an outage on the way to it.

## Fix

It is narrower now. A link that takes over 10 s to return does not count against a version the first time, so the outage has to end within those 10 s. Nor does one that returns [during a hold or a restart](release-rejects-good-version.md).
A second trial for every version would narrow it further, but would cut each appliance off twice for each bad change, and two outages would still fool it.

No rule can close it while the agent rejects any version for its link. Take a run in which it rejects a bad one, and note when the link was down. A good version, with outages of the network at just those times, gives the agent and the nodes the same inputs, so it is rejected too.
An agent that never rejected would cut its appliance off again and again with a bad version, and could never report that as failed.

## Test

`agent.TestAnOutageThatEndsJustAfterGoingBackRejectsNothing` is expected to fail. `agent.TestAnOutageThatEndsLongAfterGoingBackRejectsNothing` shows what was fixed.

## Cost

Where a link is slow to return, a bad change cuts it twice before it is rejected.
