# An old cluster came back by itself after a restore had replaced it

Status: fixed

## Who found it

A review of the journal, and then a test.

## How it showed

A cluster with `auto_resume` lost power, and was restored with `--old-cluster-is-off`. When the power returned, it resumed beside the new one, so that one ID could get two verdicts. A cluster of feature level 1 needed no setting for that.

## Cause

Only `ca.register/` recorded its end, which no node reads.

## Fix

The restored map lists the anchors that could not be retired. The control group's nodes dial them every second, and leave an objection with any that answers, well within the 30 election time-outs that the old nodes wait. The rule of level 1 [has gone](upgraded-cluster-falls-back-to-level-1.md).
We did not let nodes retire anchors, since a stolen node's key could then end a cluster for good.
An old cluster that the new one can't reach sees exactly what it would after a plain power cut, so no fix is possible for it short of giving up `auto_resume`. The admin's statement that it is off for good is then false.

## Test

Its test went with `auto_resume`, which [has been deleted](replaced-cluster-resumes-out-of-reach.md).

## Cost

Each node of the control group dials each such address once a second, for as long as the cluster runs.
