# An agent that is cut off can go back to a version that the cluster has lost meanwhile

Status: limit

## Who found it

A review of the journal.

## How it showed

A change cut the link, and the cluster then lost the good version. The agent went back to it.

## Cause

No word of the loss can reach the agent before it has gone back.

## Fix

None is possible while `--confirm-within` keeps its promise, which is to go back to the last good version without the cluster.

1. Take two runs in which version 2 is good, and version 3 cuts the link at the same moment. In the second, the cluster then loses all that followed version 1.
2. No message arrives after the cut, so the agent has the same inputs in both until it goes back, and does the same in both.
3. In the first it must go back to version 2. So it does in the second too.
4. The cluster can't promise beforehand to keep version 2, since an accepted loss is what is left once its disks are gone. Nor does going back further help, since a loss may take any number of versions.
5. Staying is no better. A loss takes the end of a chain, so one that takes version 2 takes version 3 too. The file holds a lost version either way, and only going back lets the agent hear of the loss, and get the next version.

So the agent says what it knows, when it knows it:

| When | The log | The report |
|---|---|---|
| It goes back | "going back to version 2, which the cluster had when it was last reached" | It can't be committed yet. |
| It hears of the loss | "the cluster may have lost version 2", and that the file keeps it until a new version is committed | `keeps_lost`, and `3 failed confirm` with `back_to` 2, or `3 confirming` if the link was slow to return |

[The manual](../../docs/agent.md#limits) has it as a limit.

## Test

`agent.TestACutOffAgentThatGoesBackToALostVersionSaysSo`

## Cost

None.
