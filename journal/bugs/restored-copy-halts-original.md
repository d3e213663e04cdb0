# A restore without `--rehearsal` can halt the original cluster

Status: fixed

## Who found it

We did, in a trial of the manual. We found that the way out failed while showing it again.

## How it showed

On real processes, the original was stopped and restored, a client committed on the copy, and the original was started again. That client's next read halted the shard.

## Why the halt has to stay

Take two runs with the same commands and calls: the original is stopped, a copy is restored without `--rehearsal`, a client commits there, the original is started, and that client calls it.
In one the admin meant the copy as practice, and the original should go on. In the other the copy has replaced it, and it was [started by mistake](old-cluster-started-again.md).
No machine has any input that differs, so the shard does the same in both. If it went on, it would show a head older than a confirmed one in the second run, and could close that commit's ID.
A halt costs time, and going on gives wrong answers, so it halts. Only the admin knows which run it is, and `--rehearsal` is how they say so beforehand.

## What has been fixed

`accept-loss` did not end such a halt. It chose the epoch after the last one in the map, which is far below a restored cluster's, so the same proof halted the successor at once.
The new epoch now lies past the proof that halted the shard (`internal/operator/rescue/halt.go`), and that client is told of a loss. From a salvage, the original loses nothing that it had decided.
Another shard halts in its turn if a client has a proof for it too. A restore from a salvage settles all shards at once.

## How it was closed

The halt is right, and the scene no longer arises: [the original does not serve again](../ending-a-cluster.md). While it waits, the client's proof refuses `resume`, and halts nothing.

## Tests

`scenario.TestARestoredCopyDoesNotHaltItsOriginal` was the expected failure. `scenario.TestAcceptingALossEndsAHaltByARestoredCopysProof` covers the halt after a false word.
