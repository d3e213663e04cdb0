# A version that was reverted during its check was installed all the same

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A check took 8 s, and `rollouts revert` exited 0 during it. The agent installed the reverted version, which cut its link.

## Cause

The agent did not look for a newer version between the check and the write.

## Fix

It looks after the check, and again after the test of the link. So that a busy object can't starve a slow check, the fourth version in a row is installed, unless the newer one is a deletion or asks for the contents that the file has.

## Test

`agent.TestAVersionThatIsReplacedDuringItsCheckIsSkipped`, `agent.TestABusyObjectDoesNotStarveASlowCheck`

## Cost

An object that changes faster than its check runs reaches the file once in four checks.
