# A hung hook that the agent could not kill stopped it without a word

Status: fixed

## Who found it

Independent testing with faults from other projects' field reports.

## How it showed

A hook ran as another user, and hung. Long after its time-out, the agent had said nothing, and the file stayed old.

## Cause

The agent ignored the failure of its signal, and waited with no limit. A sibling: if only a child of the hook had changed its user, the agent called the hook killed, and started the next beside it.

## Fix

After the signal the agent waits up to 2 s for the process group to go. If some of it stays, the version is reported as failed, with the process ID. The agent goes on writing new versions, and each hook fails with that cause until the survivor has ended.
The check is treated in the same way. An agent that starts later does not know of such a survivor.

## Test

`e2e.TestAgentReportsAHookThatItMayNotKill`, which needs root and `setpriv`

## Cost

A time-out may take 2 s longer.
