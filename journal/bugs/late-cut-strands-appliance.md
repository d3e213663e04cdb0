# A change that cuts the link late strands its appliance, despite `--confirm-within`

Status: open

## Who found it

A review of the journal.

## How it showed

A change that cut the link more than 5 s after its hook stayed. So did one whose good version the cluster had lost.

## Cause

The agent forgot the good version at the first new connection. It knew of only one good version.

## Fix

The agent keeps the good version, and tests the link again at the end of `--confirm-within`. It still reports success after the first test, so no wave waits longer.
It also records the last 16 versions that succeeded, and fetches the newest that has outlasted a loss.

At first a restart or a newer version called the last test off. Now:

- The test outlasts a restart if the new process has had a link, or if the old one had lost it. The agent tests the link eight times during the wait, and records a failure, so a watchdog's reboots change nothing.
- A version that is replaced before its last test leaves its own good version in the record, with a copy. The agent goes back through up to seven of those, until the link works.

In each case that remains, the agent sees exactly what it sees in a case where another promise forbids going back. So no agent can keep both:

| The case | What looks the same | The other promise |
|---|---|---|
| The link is cut after the last test, or while no agent runs after the version was applied | An outage, or an appliance that was set up, switched off and shipped | An agent that is cut off keeps its file, also across a start |
| The link is cut after the first test, and the file did not exist before | An outage just after an appliance got its first configuration | The same. Going back would leave it with none. |
| No version that succeeded here has outlasted a loss, or the link is cut before the cluster has said which did | The good version is lost | The agent never goes back to a version that the cluster has said may be lost |

## Test

`agent.TestAChangeThatCutsTheLinkAfterItsWaitIsTakenBack` is expected to fail. These show what was fixed: `agent.TestAChangeThatCutsTheLinkLateInItsWaitIsTakenBack`, `agent.TestARestartDoesNotCallOffTheLastTest`, `agent.TestAWatchdogCannotPutOffGoingBackFromALateCut`, `agent.TestNewerVersionsDoNotCallOffTheLastTest` and `agent.TestACutOffApplianceGoesBackToAGoodVersionThatHasOutlastedALoss`.

## Cost

Each change makes up to eight more connections, and a trial may keep eight copies. An outage that covers the whole last test takes an applied version back, with any that it had replaced before their own last tests, until the cluster returns.
