# A salvage dropped each shard's last confirmed commit

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

Every machine was killed 3 seconds after the last commit, and the anchors' disks were lost. All three logs were whole, yet the salvage lacked one confirmed commit of each shard, and called itself intact.

## Cause

The salvage cut at one replica's recorded commit index. A disk records that only with its next write.

## Fix

The salvage now gathers the end of every replica's log (`internal/server/replica/remains.go`). An entry also counts as committed if a majority of the voters held it on disk in the term in which it was made, which is Raft's own rule.
The rule for a holder that has moved on to a later term was wrong, and has been [replaced](salvage-omits-commit-before-a-vote.md). A log with a later term that lacks the entry always rules it out.
Entries that too few disks vouch for are left out, and named in a `NOT READ` line.

We did not choose to write the commit index sooner. That narrows the window, and still loses the last commits under load.

One thing can't be known without the anchors: whether a write on a disk was also anchored. An entry could be counted wrongly if a node wrote it, stopped before anchoring it, then lost that disk,
and helped to replace the entry, and if the salvage read that very disk and no later one. The other choice loses confirmed commits in every power cut.
A group that lives on never relies on the inference: a seed takes such entries as uncommitted (`Part.inferred`).

Since release 0.7, a new epoch [gives no verdict](salvage-counts-unanchored-write.md) from such entries unless the anchors vouch for them. Their objects read as damaged, so the loss is never silent.

## Test

`scenario.TestARestoreGivesNoVerdictForASalvagesUnprovenEntries`, `scenario.TestASalvageNamesTheEntriesThatOneDiskCannotVouchFor` and `replica.TestASalvageCountsOnlyWhatNoLeaderCouldHaveUndone`.

## Cost

One more request to each replica of a shard without a leader, which was not measured. Nodes of earlier releases don't name their voters, so their last entries are still left out, but are now named.
