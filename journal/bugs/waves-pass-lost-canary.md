# A stopped rollout went on once a loss had taken its failed canary

Status: fixed

## Who found it

A review, by reading. A scenario then showed it.

## How it showed

A rollout stopped for a failed canary. That canary's shard then went back to a backup with `accept-loss`. The same command took a new canary from another shard, with `--max-failed 0`.

## Cause

A run counted the reports only on objects whose commits it could prove. A shard has an ID from before its loss as too old, and a halted shard answers nothing, so those objects counted as neither failed nor silent.

## Fix

Each such object counts against `--max-failed` before any further commit. The command says so, and sends nothing.

Counting only the objects that the waves' records name would stop fewer rollouts. But the loss may have taken those records too, and a run without waves makes none.

## Test

`scenario.TestAStoppedRolloutDoesNotGoOnBecauseALossHasTakenItsFailedCanary`

## Cost

After a loss, an unfinished rollout in waves needs a new ID for all shards, where only the lost one did. While a shard is halted, it can't be taken up again on the others.
