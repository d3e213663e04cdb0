# An agent that is cut off can go back to a version that the cluster has lost meanwhile

Status: open

## Who found it

A review of the journal.

## How it showed

A change cut the link, and the cluster then lost the good version. The agent went back to it.

## Cause

No word of the loss can reach the agent before it has gone back.

## Fix

None is possible while `--confirm-within` keeps its promise. Take two runs in which version 3 cuts the link at the same moment. In the second, the cluster then loses version 2.
No message arrives after the cut, so the agent has the same inputs in both, and does the same. In the first it must go back to version 2, so it does in the second too.
Nor can the cluster promise beforehand to keep version 2, since an accepted loss is what is left once its disks are gone.

Staying would not help either. A loss that takes version 2 from the end of the chain takes version 3 too, so the file holds a lost version whatever the agent does. Only going back lets it hear of the loss, report the version that it has, and get the next.

## Test

`agent.TestACutOffAgentDoesNotGoBackToAVersionThatIsLostMeanwhile` is expected to fail.

## Cost

None.
