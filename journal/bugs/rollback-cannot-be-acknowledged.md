# A damaged state directory turned an accepted loss into a rollback for ever

Status: fixed

## Found by

The simulator, and then independent testing of the library on real processes.

## How it showed

A bit flipped in the certificate record of `intents.log`, and a restore then lost that client's newest version. Every call on the object said `rolled_back`, and `reconcile --acknowledge-loss` failed.

## Cause

The shard states a loss only in answer to evidence, and a proof without its certificate is none. The client gave up at that point.

## Fix

The client judges such a head by itself. It reads that version without naming a head as seen, and takes nothing from the answer but its verdict. A signed state of a later epoch means an accepted loss, which can be acknowledged. The same epoch still means a rollback. A head that turns out to be in the chain is kept. The `LossError` then has `KeptUnknown`, and its proof is that state.

Storing the certificate twice was rejected, since it only makes the case rarer and does nothing for directories that exist.

A sibling: `Missed` and `MissedSince` of a session from before a loss gave no error if they had nothing to read. They now ask for the head.

## Test

`ledgerlock.TestAProofWithoutItsCertificateStillTellsALossFromARollback` and `ledgerlock.TestASessionWithNothingToReportStillNoticesALoss`.

## Cost

One read for a `Missed` or `MissedSince` that has nothing to yield.
