# The archive's lag took a leader's silence for no news

Status: fixed

## Who found it

A run of the tests on a busy machine.

## How it showed

`e2e.TestALostShardGoesOnFromTheArchive` failed now and then. Every machine had restarted, and a commit followed. The lag then said that the archive was current, but `accept-loss` from it lacked that commit.

## Cause

A range counted as current while its call for news was unanswered. That call may still be looking for a leader, or its answer may be held up, and it fails only after about 15 s.

## Fix

The lag goes only by reads that a shard's quorum has confirmed. Each second the archiver asks every quiet shard where its records end (`archive/quiet.go`).
At first it asked all at once. Independent testing with 256 shards showed that this took every slot that the nodes have for listings, so it now asks eight at a time.

Counting the leader's answers to the call for news would not have been enough, since a leader that has been replaced unawares gives them too. Counting only the stored pages would let an idle archive's lag rise to a minute.

## Test

`scenario.TestTheLagCoversAllTheTimeSinceTheFollowerHeardAQuorum` and `archive.TestQuietRangesAreCheckedEightAtATimeAndTheStalestFirst`.

## Cost

An archived shard that is idle wakes once a second for a read, which writes nothing. It used to stay dormant for a minute. With hundreds of idle shards far from the archiver, asking them all takes seconds, and the lag shows that.
