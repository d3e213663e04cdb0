# A release installed the version that had cut the link again, though its fix was the head

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A technician held and repaired the file during a trial, and the operator committed a fix. At the release, the agent wrote the bad version, ran its hook, and was cut off for another whole wait.

## Cause

The agent admits no version while it waits for the link. It noticed the edit only after it had passed the head by.

## Fix

A hold takes a trial back to before its hook, since whatever works during a hold may be the technician's doing. A newer head then has its admission before the trial's version is put back. After a restart, the agent gives the cluster 5 s to name that head.

## Test

`agent.TestAReleaseSkipsToTheFixOfTheVersionOnTrial`

## Cost

In that case the edit stays until the head's check has ended. A trial that was held runs its hook again, even if nothing was edited.
