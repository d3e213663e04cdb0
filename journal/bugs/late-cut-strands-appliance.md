# A change that cuts the link late strands its appliance, despite `--confirm-within`

Status: open

## Who found it

A review of the journal.

## How it showed

A change that cut the link more than 5 s after its hook stayed. So did one whose good version the cluster had lost.

## Cause

The agent forgot the good version at the first new connection. It knew of only one good version.

## Fix

Both are narrower now. The agent keeps the good version, and tests the link again at the end of `--confirm-within`. It still reports success after the first test, so no wave waits longer.
It also records the last 16 versions that succeeded, and fetches the newest that has outlasted a loss.

These cases remain:

- The link is cut after the last test, or after a restart or a newer version has called that test off. Going back at any later outage would undo good versions across a fleet. A last test after a restart would undo the version of an appliance that was set up, switched off and shipped.
- The link is cut after the first test, and the file did not exist before.
- No version that succeeded here has outlasted the loss, or the link is cut before the cluster has said which did. Going back to a lost version would break another promise.

## Test

`agent.TestAChangeThatCutsTheLinkAfterItsWaitIsTakenBack` is expected to fail. `agent.TestAChangeThatCutsTheLinkLateInItsWaitIsTakenBack` and `agent.TestACutOffApplianceGoesBackToAGoodVersionThatHasOutlastedALoss` show what was fixed.

## Cost

Each change makes one more connection. An outage that covers the whole last test takes an applied version back, until the cluster returns.
