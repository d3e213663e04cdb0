# A second run called an untouched, deleted object "moved"

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

An object was deleted before a rollout. The second run named it with `--create`, called it moved, and closed the ID there.

## Cause

The record left out deleted objects and reports, and an object that a complete record lacks was taken not to have existed.

## Fix

A record now has the heads of those objects too, also for a narrow run's neighbours. They have a field of their own, since the second release takes every entry for a target.
A record of that release says nothing about them. Such an object is then made if its head is older than the ID, and otherwise the run refuses.

## Test

`scenario.TestALaterRunMakesAnObjectThatWasDeletedBeforeTheFirst` and `TestARolloutWithARecordOfTheSecondReleaseFinishes`. `e2e.TestRolloutsAndDeletedObjects` expected the wrong answer, and now expects the commit.

## Cost

A record has one more entry for each report and deleted object, so about twice as many in a fleet that reports. Its size was not measured.
