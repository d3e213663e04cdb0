# A repair before the last test of the link made a bad version good

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

A change cut the link 7 s after its hook. A technician held the file, mended the link and released it. The agent put the change back, and kept it for good.

## Cause

The last test was overdue at the release, so it came at once, over the link that the technician had mended.

## Fix

A hold makes a version that awaits its last test start again from its hook, as it does a trial. Each such run of the hook starts the wait anew.

## Test

`agent.TestARepairBeforeTheLastTestMakesNoVersionGood`

## Cost

A hold during that wait reruns the hook, even if the file was not edited.
