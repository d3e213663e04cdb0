# An old cluster that is started again after a restore gives second verdicts

Status: open

Known issue: If the original cluster, or an earlier restore that has taken writes, is started again after a restore has served, one ID can get a verdict from each. `restore` refuses while it can reach an old node, but nothing can stop one that is off. Delete the old folders once you have salvaged them.

## Who found it

We did, when we built `restore`.

## How it showed

On real processes, a restored cluster committed an ID and was stopped. The original was started, and signed `closed` for that ID to a client with no proof.

## Why no fix is possible

A restore is for when the old machines can't be reached, so it can write nothing to them. When they start again, their disks, clocks and messages are those of a run in which no restore was made, and in that run they must serve.
Giving the two clusters separate IDs would not help, since the original accepts any ID that is dated by the time, and either can be asked about any ID.
A lease that the cluster had to renew would end every long outage in a restore, and its holder would be one more anchor.

## What has been fixed

The search for old nodes now holds [through an interrupt](interrupted-restore-skips-survivor-check.md), and finds those that are [paused or under another CA](restore-misses-old-nodes-after-ca-change.md).
Folders that have never decided anything were already safe to start, and now are so [after a fast clock](fast-clock-restore-second-verdict.md) too.

We weighed marking the old folders that lie beside the admin's profile. Those are the ones that run only in a development cluster, and a restore that is never used would have stopped them.

## Test

`scenario.TestAnOldClusterThatIsStartedAgainGivesNoSecondVerdict` is expected to fail.
