# A client that holds no proof is not told of an accepted loss

Status: fixed

**Found by:** The work on `accept-loss`.

**How it showed.** On real processes, a commit was confirmed after the backup, and the cluster was restored. A client with a new state directory read the older version, with no error. So did one that had forgotten the proof for lack of room.

**Why it stayed open.** The record of that version was lost with the cluster, and the client's with its state. That seemed the same as a run in which the version was never committed and the client is new,
so the only answer seemed to be to tell every client without a proof, for ever. Doubting every unknown object, and keeping proofs without a bound, were weighed and not built.
The argument overlooked that a client's certificate names it, and that the cluster can remember whom it has told.

**Fix.** At feature level 2, a shard that has had a loss serves a name only once that has acknowledged it. See [the design](../telling-every-name.md). A client that was [away past a retention](retention-hides-lost-version.md) had been fixed before.

**Test.** `scenario.TestAClientWithoutItsStateIsToldOfALoss`, the others in that file, and `e2e.TestEveryNameIsToldOfARestoreUntilItAcknowledges`. The history checker has the rule too.
