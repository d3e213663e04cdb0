# An old cluster that is started again after a restore gives second verdicts

Status: fixed

## Who found it

We did, when we built `restore`.

## How it showed

On real processes, a restored cluster committed an ID and was stopped. The original was started, and signed `closed` for that ID to a client with no proof.

## Why we thought that no fix was possible

A restore is for when the old machines can't be reached, so it can write nothing to them. Take two runs in which all old machines are off for a day. In one, the cluster is restored meanwhile, and commits an ID. In the other, nothing is done.
The old machines then start, and a client that has not used the restored cluster resolves that ID. Their disks, clocks and messages are the same in both runs, so they answer alike.
The second run is a power cut, after which they must close the ID. In the first, that is a second verdict.
Giving the two clusters separate IDs would not help, since the original accepts any ID that is dated by the time, and either can be asked about any ID.
A lease that the cluster had to renew would end every long outage in a restore, and its holder would be one more anchor.

## What has been fixed

`restore` looked only for old nodes. If those had lost their power while their anchors ran on elsewhere, it went ahead, and the old cluster served again as soon as the power returned.
It now refuses while any anchor of the backup's map runs, and old nodes can't serve without them. That costs an admin who left the anchors running one more step.

The search for old nodes also holds [through an interrupt](interrupted-restore-skips-survivor-check.md), and finds those that are [paused or under another CA](restore-misses-old-nodes-after-ca-change.md).
Folders that have never decided anything were already safe to start, and now are so [after a fast clock](fast-clock-restore-second-verdict.md) too.

We weighed marking the old folders that lie beside the admin's profile. Those are the ones that run only in a development cluster, and a restore that is never used would have stopped them.

## How it was closed

The argument assumes that a cluster must return from a power cut by itself. At level 2 it waits for an admin, and [a restore ends it](../ending-a-cluster.md): it retires the anchors, or takes the admin's word, and `resume` then refuses.
What remains is a false `--old-cluster-is-off`, which is outside the fault model.

## Tests

`scenario.TestAnOldClusterThatIsStartedAgainGivesNoSecondVerdict` was the expected failure. `e2e.TestARestoreEndsTheOldCluster` starts the original after it was retired, switched off and only stopped.
