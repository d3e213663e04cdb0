# A new agent exited for good if it met a captive portal, or if its profile had expired

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

An agent that had never had a version exited 1 when a router answered with its own certificate for 8 s. It did the same with a profile that had expired on the shelf, and so never took up the renewed one.

## Cause

Before its first version, the agent took any error about a certificate for a mistake that could not pass. A peer that is not authenticated proves no such thing, and a profile can be replaced.

## Fix

That rule is gone. The agent names the cause, and keeps trying.

## Test

`e2e.TestAnAgentExitsForAProfileOrStateThatCanNeverWork`, `e2e.TestANewAgentTakesUpTheRenewalOfAProfileThatHadExpired`

## Cost

A profile with another cluster's addresses ends the agent only with `--timeout`.
