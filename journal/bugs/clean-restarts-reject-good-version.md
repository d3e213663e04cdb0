# Three restarts rejected a good version, with the link up all the time

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

The agent was restarted three times after a good version's hook, each within 5 s. It went back, and reported that the cluster was not reached, though it had never tried.

## Cause

Three waits that were cut short failed the trial with no test. That rule was for a watchdog that keeps rebooting a machine that is cut off.

## Fix

From the fourth start on, the agent tests the link at once, for 5 s, and for about 1 s if that too is cut short. It goes back only if a test fails.
Not counting clean stops would have stranded an appliance whose watchdog reboots it cleanly.

## Test

`agent.TestRestartsDoNotRejectAVersionWhoseLinkWorks`. `agent.TestRestartsCannotPutOffGoingBack` now needs five starts of 2 s, where it needed four.

## Cost

Going back under a watchdog takes up to 5 s or one start longer.
