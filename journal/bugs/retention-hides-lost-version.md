# A retention hid a lost version

Status: fixed

## Who found it

We knew of it, and had documented it. Independent testing of the recovery tools showed it on real processes.

## How it showed

Every machine was rolled back unnoticed, the history forked, and the cluster was restored from the fork. A retention then dropped the version with a client's number, and the next.
That client had proof of a lost version, and was served the other history without a word.

## Cause

The shard took a dropped head for kept if its proof's position lay before the loss's cut. After a rollback, two histories share positions.

## Fix

Such a head is now in doubt, so the client gets a `LossError` with `Uncertain` set (`judgeDropped` in `internal/server/ledger/evidence.go`). Only the reply changes, so replicas of two releases still store the same.

We looked again for a way to spare the client whose version did survive. A hash of each dropped version is what a retention is there to drop, and it is missing for all that has been dropped already.
The time of each leader's first entry would tell most forks apart, but it makes the answer depend on clocks, and adds state that the last release does not keep.

Within one epoch a dropped head is still taken on trust. See [block-snapshots-of-every-anchor.md](block-snapshots-of-every-anchor.md).

## Tests

`scenario.TestALossShowsAnUnnoticedRollbackWhateverARetentionHasDropped` used to require the wrong answer, and now requires the loss.
`scenario.TestARetentionHidesNoLossAndInventsNone` and `ledger.TestADroppedHeadFromBeforeALossIsJudgedByItsProof` required silence for a dropped version that had survived. They now require doubt, and never a definite loss.

## Cost

A client whose version survived must now acknowledge a possible loss, if it stayed away from an accepted loss until a retention had dropped both its version and the next.
