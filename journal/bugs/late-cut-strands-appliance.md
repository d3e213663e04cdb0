# A change that cuts the link late strands its appliance, despite `--confirm-within`

Status: limit

## Who found it

A review of the journal.

## How it showed

A change that cut the link more than 5 s after its hook stayed. So did one whose good version the cluster had lost.

## Cause

The agent forgot the good version at the first new connection. It knew of only one good version.

## Fix

The agent keeps the good version until a last test of the link, at the end of `--confirm-within`, and [reports nothing as applied before that](waves-pass-version-on-trial.md). A restart starts the wait again, and a newer version does not call it off.
It records the last 16 versions that passed, and fetches the newest that has outlasted a loss. If none has, or the link is cut before the cluster has said which has, it goes back to the lost one, and reports `keeps_lost`. A first version goes back to no file.

One case remains, and is [a limit in the manual](../../docs/agent.md#limits): the link is cut after the last test. Take that run, and one in which a good version meets an outage at the same moment. The agent has the same inputs in both. If it went back in the first, every outage would change the whole fleet, however long ago its last change was. Any fixed wait has such a moment after it, so the user chooses the wait.

## Test

`agent.TestAChangeThatCutsTheLinkLateInItsWaitIsTakenBack`, `agent.TestARestartDoesNotCallOffTheLastTest`, `agent.TestNewerVersionsDoNotCallOffTheLastTest`, `agent.TestAnApplianceGoesBackToALostVersionRatherThanStayCutOff` and `agent.TestAFirstVersionThatCutsTheLinkLateIsTakenBackToo`. `agent.TestAnAppliedVersionIsNeverTakenBack` shows the limit.

## Cost

An outage that covers a test takes a version on trial back, until the cluster returns.
