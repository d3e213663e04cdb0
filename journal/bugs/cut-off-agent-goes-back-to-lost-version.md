# An agent that is cut off can go back to a version that the cluster has lost meanwhile

Status: open

## Who found it

A review of the journal.

## How it showed

A change cut the link, and the cluster then lost the good version. The agent went back to it.

## Cause

No word of the loss can reach the agent before it has gone back.

## Fix

None is possible while `--confirm-within` keeps its promise. To the agent, this is the same as a cut with no loss, in which it must go back. Once it is in touch again, it reports the version that it has.

## Test

`agent.TestACutOffAgentDoesNotGoBackToAVersionThatIsLostMeanwhile` is expected to fail.

## Cost

None.
