# One decision for a restore

## The problem

`restore` merged the source, the old anchors and nine kinds of file beside the admin's profile, each by a rule of its own. Four functions answered "was this given up?", with three different comparisons. It chose a root key by timestamps, and read a restore's tag out of a sentence.
About 90 bugs had been fixed there, and three were still open with proofs that no fix was possible. Each proof showed only that the restore's inputs were the same in two runs. The admins' record is the input that tells them apart.

## The design

`deploy.PlanRestore` gathers `Evidence`, `rescue.Decide` makes a plan with no I/O and no clock, and `Execute` carries it out. It calls `Decide` again once the anchors are retired, since only then are their reports final.

**History is a list of cuts.** Along the true history of a hash, shards' IDs and entries' indexes both only rise, through splits, losses and restores. So a cut is a range and a pair, and `History.Contains` compares pairs.
We first wanted to key it by epoch. But a restored cluster takes its epoch at its first start, which the record never learns, and two restores of one backup use the same IDs again. The record's order settles both: every cut of a later cluster concerns all of an earlier source.

**A cluster that has never started has given up nothing.** That removed the lists of begun and abandoned restores: a killed restore is just a cluster that never started. It also lets an admin who picked the wrong backup restore again from a better one.
The old anchors are told of the successor only after the claim. So a successor that the record lacks is always news.

**The gate on access stays** whenever the anchors can't prove the log, even with the record. The record has every change that a command confirmed, but not the latest joins, nor a revocation whose command failed. We weighed lifting it, which saves one command, and would let a token's used-up join be made again unseen.

**A development cluster's record stays where it was.** Moving it into the new directory would make that one whole, but deleting a failed attempt would then delete the record. A copy would go stale unseen.

## What the checks found

`TestARestoreRefusesOrRevivesNothingAfterEveryShortHistory` builds all 1,057 histories of up to three splits, losses, revocations, restores and resumes with the real code. It decides every backup of each with all 16 subsets of the record, the anchors and two files of release 0.5: 65,280 decisions. It also fails if a plan with the record drops a verdict that was not given up.

| Our mistake | The history that showed it |
|---|---|
| A restore recorded the end of its source's log as its cut. If that log was itself given up, its position means something else in a sibling cluster. It now records the cuts that it passed, too. | Two restores of one backup, and then one from the first of those |
| Warm anchors were taken to show that an heir was never released, though a later restore had released it. | An interrupted loss, and a restore from then, with the files of 0.5 |
| Acts from before the source were followed as if they came after, and cut a sibling's range. | A split, an interrupted loss, and another loss |

Writing the one comparison also showed that a loss which went on from an unreleased heir hid that heir's cut from `accept-loss`.

`TestNoInterleavingOfAdminsLetsTwoClustersServeOrUndoesAChange` runs a revocation, a loss, a resume, two restores, withdrawals and power cuts on the real record and the real decision. It holds in 42,708 states, with 1,430 different records.

## Cutting a source

Without `--undo-losses`, a source that reaches beyond a cut would be useless. The options were:

| Option | Why not |
|---|---|
| Refuse | An admin with one backup would lose everything. |
| Rewind an archive, and shorten a backup's log | A backup's store is usually past the cut already. |
| Move the store's index back | Its keys, tenures, horizon and splits all name later entries, and a part with two cuts would lose more than it must. |
| **Drop the records, and keep the index** | Chosen. The store is then one in which those entries decided nothing. |

Heads are remade from the records that stay, and requests leave the log's tail. Positions no longer show what came through, so every cut of the shard is marked as forked, and followers start again.

## The ceiling on IDs

| Option | Why not |
|---|---|
| In the map | Commits would need the control group. |
| A lease that each leader anchors ahead of its clock | One wrong clock at a start would push every later floor years ahead, and an idle node would have to wait or keep writing. |
| The leader anchors what it admits | Two followers can commit without the leader's disk. |
| **Each replica anchors the latest ID in what it promises** | Chosen. A majority has anchored every committed entry, no format changes, and no clock has a part. |

A replica that starts also scans its log's tail, which may have entries that were never anchored. Removing a set of anchors keeps their ceiling in the map. Bans are left out, since no rule bounds their dates.
Without the anchors the ceiling is gone. Recording it outside would take a write before each acknowledgement, so the plan says what is unknown.
