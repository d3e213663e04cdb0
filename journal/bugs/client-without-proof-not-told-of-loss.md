# A client that holds no proof is not told of an accepted loss

Status: open

Known issue: After `accept-loss` or `restore`, only a client that still holds proof of a lost version gets a `LossError`. One that has lost its state directory, or has since used 1,000,000 other objects, is served the history that was kept. Look up the IDs that matter: a lost one is too old to tell.

## Who found it

We did, when we built `accept-loss`.

## How it showed

On real processes, a commit was confirmed after the backup, and the cluster was restored. A client with a new state directory read the older version, with no error.

## Why no fix is possible

The record of that version was lost with the cluster, and the client's was lost with its state. What is left is the same as in a run where that version was never committed, and the client is new.
The only answer that covers the first run is to tell every client without a proof, for ever, that any object may have lost versions. Each reply already says as much, by its epoch.
No verdict is wrong meanwhile: the lost ID is too old to tell, and can never commit again.

A client that forgets a proof for lack of room is in the same state. With bounded state that can't be avoided: there are more sets of objects that it may have seen than states that it can be in.
So two runs, of which only one has seen the lost object, leave it in one state, and it either misses the loss in one or invents it in the other.

Two ways around that were weighed, and neither was built. The client could doubt every unknown object after a loss, but each new object would then fail until it was acknowledged, for ever.
Or it could keep the proofs that it drops on its disk without a bound, which takes an index beside the log, shared between processes. The limit is 16 times the largest fleet.

## What has been fixed

A client that was [away past a retention](retention-hides-lost-version.md) is now told.

## Test

`scenario.TestAClientWithoutItsStateIsToldOfALoss` is expected to fail.
